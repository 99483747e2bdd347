# Lasting faults in the random mix

Status: current.

## Problem

The seeds of release 0.1.0 passed while four faults were in it. Every fault ended before liveness was
checked, no node had a memory limit within reach, and all keys were created in the first seconds.

## Decision

Memory limits, disks that cannot grow, and undersized or half-reachable joiners outlast the other faults.
`LastingFaults` requires a stable ring, voting members, reads and overwrites while they are in force. About
60% of the seeds have one. New keys appear throughout a seed. Slow handshakes, resets of client connections,
client pauses and deaths, and replaced machines that return are ordinary faults of the mix.

## What the seeds find with a fix removed

These ran on the data path before commit c22f53d, because the code of A1 and B2 does not exist after it.

| Fault | How the fix was removed | Failing seeds | First ones |
|---|---|---|---|
| A1 | `CoordinatorLinks.call` stamps the epoch after the handshake | 3 of 400 | 100, 103, 317 |
| B1 | `Pull` refuses a reply above 15/16 of the limit | 18 of 200 | 4, 17, 27 |
| B2 | A probe gets `OVERLOADED` above 15/16 of the limit | 3 of 200 | 33, 92, 172 |
| B3 | Run before commit ad08f2b, with an earlier draft of the mix | 372 of 800 | 2, 3, 8 |

With the fixes, the three seeds of A1 and the first 200 seeds passed. The mutations `NO_RECOVERY_RESERVE`
and `NO_PROGRESS_TIMEOUT` keep the detection of B1 and B3 under test.

## Wrong guesses

I expected slow handshakes at random times to find A1. It needs a home with an outdated ring, a key that
was first written after the final epoch, a second home that missed it, and a ring that arrives during the
handshake with that home.

| Mix | Seeds that found A1 |
|---|---|
| Random slow handshakes, and a scan shortly before a withheld ring arrives | 0 of 800 |
| Also a connection reset and a new key before that scan | 0 of 500 |
| The same steps as a fault of their own, with random homes and times | 3 of 400 |

The first two shared a fault with held writes, which probably stalled Paxos too, so that the final epoch came
too late. So the seeds find A1 only because one fault of the mix is aimed at that kind of interleaving.

## What the seeds found in new code

| Finding | Fix |
|---|---|
| `recover` hung when the remaining home had no witness left, which one token per node makes common | The recovery is forced |
| The check before a ring change and admission disagreed on disk space | See `admission.md` |
| A source that could not catch up passed that check, so joins stalled one after another | It no longer answers as a source |
