# Admission by net growth

Status: current.

## Problem

Release 0.1.0 had four capacity checks that disagreed. Client writes could overwrite at a full table, but
`Pull` applied the client limit to every fetched byte, so a restarted node at its limit never completed its
catch-up (fault B1). A probe asked whether a *new* key would fit, so after a connection reset a coordinator
refused overwrites for good (B2). A disk filled with live records had no dead bytes to clean, and so took
no overwrites either.

## Decision

`storage/Admission` judges each record by the growth of its chunk (table) and of its encoded size (disk).
It looks up keys only when the batch would not fit as all new keys, so a node with room does no further
lookup. The verdict is `ADMITTED`, `BUSY` (passes by itself) or `FULL` (lasts). `docs/formats.md` has the
limit of each purpose.

- **Stored keys may grow after new keys have stopped.** With one limit, a value that shrinks once could
  never grow back, so meters with varying sizes would lose more and more of their overwrites. This was
  reasoned, not measured.
- **The log allocates ahead what cleaning needs.** Growth stops when the segments no longer cover 1.25
  times the live bytes, three segments and the reserves. A table that was written once therefore takes
  about 1.7 times its size on disk, by the formula, where it took about 1. Under periodic overwrites the
  log is larger than that anyway.
- **A catch-up uses the recovery reserve only when it has asked both sources and completed neither.**
  Otherwise the unacknowledged records of the one home that still has room could use up the reserve first.
- **Background repair skips what does not fit.** A catch-up or a copy repeats the request every 500 ms.

## What failed

`AdmissionTest` fills a disk with live records and then overwrites across crashes, with 6 seeds.

| Draft | Seeds that failed | Cause |
|---|---|---|
| Count all segments but one as usable | 6 | The last segment is never written. Also, a cleaning commit of 16 KiB was padded to 20 KiB, which is all that a threshold of 1.25 gains. |
| Reserve by the largest existing segment | 4 | The padding again, and the reserve jumped when the segment size doubled. It now uses a bound without steps. |
| Limit growth only after an allocation has failed | 3 | Writes outran the allocation, and had used the recovery reserve before the disk was known to be full. |
| Clean only with 64 KiB free, as before | 1 | A pass stopped halfway, with small records left to copy. |
| Reserve half of a commit buffer for overwrites | 0 | A 96 MiB volume took no key at all (`DiskFaultIT`). The reserve is now one frame. |

The random seeds found two more. "Unlimited" was a large multiple of `limit / 64`, which is 0 for a tiny
limit. And the check before a ring change had its own estimate of disk space, so it passed copies that
admission then refused, one stalled minute after another. It now asks the log.

## The remaining limit

This section describes 0.2.0; the limit was [narrowed later](../bugs/replication/full-disk-blocks-catch-up.md).

A restarted node that has missed more growth than its full disk can hold does not vote. The design asks both
that a catch-up always proceeds and that a node catches up before it votes, and here only one is possible.

| Option | Why not |
|---|---|
| Skip the records and vote | It breaks P9, and the catch-up is what protects a client's votes from an unwitnessed rollback. |
| Keep them in memory only | Reads, cleaning and repair would each need a further state for a record that cannot become durable. Not built. |

The node says that it is waiting for disk space, and votes when it gets some. Meanwhile it is no source for
a ring change. The table has no such case, because recovery may exceed the memory limit; only what the other
homes have admitted bounds that excess.

## A duplicate needs no log space

In seed 3404 at `388f65b`, 15 keys could not be read through one node for 5 minutes, although two homes held them.
All disks were full, and that node was the third home and lacked the keys, so each read needed a write-back of about 65 KB.
The other two homes would have stored nothing, but counted those bytes against their reclaimable log space, and refused
the whole batch. Records that are no newer than the stored version are now left out of that sum, on the path that looks
up the keys anyway. The seed passes with this change alone, and
`CapacityLivenessTest.fullDisksAcknowledgeWriteBackOfVersionsThatTheyHold` fails without it.

## New keys beside a home that is catching up

With one home full and one catching up, a coordinator sends `OVERWRITE`, which refuses new keys. A home that does not vote
lists no refusals, and counts as having possibly stored everything. The coordinator took that as evidence that the key
exists, and so resent it as `REPLICATE` until its deadline. Overwrites that had a quorum waited behind those records.
Only a vote is such evidence now; the new key ends at once as `TIMEOUT`.

| Seed 60 at b2c9db5, with `NO_RECOVERY_RESERVE` | Overwrites |
|---|---|
| Before | p99 3.8 s, and 112 `OVERLOADED` when the check ended the run |
| With this change alone | p99 at most 140 ms, and no failure |

No seed found it without the mutation, which prolongs the catch-up. It showed as a failure of `MutationTest`, which
expected `LIVENESS` and got `AVAILABILITY`. Wrong guess: that the test merely depended on which seed fails first.
`OverwriteFeedbackTest.newKeysFailBeforeTheirDeadlineWhileSecondHomeCatchesUp` fails without the change.
The load phase still has no long catch-up, and never combines a full home with a paused one.
