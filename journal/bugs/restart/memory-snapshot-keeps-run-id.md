# A snapshot with memory resumed as the same run, and no witness objected

Status: open. It was narrowed again after 0.4.0; see the last section.

**Found by** an independent disk tester (a model). It was found by reading, and has not been shown on real processes: the tester's
checkpoint tool did not start, and no virtual machines were available.

**Cause.** Witnesses compared only different runs. A witness cannot judge the same run by itself either, because a handshake may
be older than the last heartbeat.

**Fix.** A handshake now carries the run and the highest commit that its sender has seen from the receiver. The receiver compares
that with its own durable commit, which cannot give a false alarm, and takes a new disk ID. The fields are appended, so 0.2.0
ignores them.

**Test.** `UnaskedWitnessTest.witnessExposesARollbackThatKeepsTheRunId` restarts a simulated node on an old disk with its old run
ID. It failed before the change, and passes now.

**Remains.** **The bug is narrowed, not closed.** The resumed process has passed its start-up check, so it votes until the first
handshake from a co-replica, and the evidence ends once it has made as many commits as it lost. Closing that needs a lease on
every vote, or a signal from the hypervisor. `OpenBugsTest.memorySnapshotVotesWithOldRecords` shows a stale read in that window.

**Why no protocol closes it.** In one execution, A and C save a write that B misses, and A is then restored. In another, the write is never sent, and C crashes. A's memory, disk and
monotonic clock are the same in both, and so are the messages to B while C is silent. The second execution has one failed node, so A and B must answer, and they then answer
the first one too. A lease on A is restored with its clock. A lease on B would make every pause of one node an outage of its partitions until the `DOWN` verdict, for up to 30 s,
and the stale read would follow that verdict.

## After 0.4.0: the witness lives

An independent reviewer (a model) noted that the proof above needs a dead C, and that the test's C lives.

**Fix.** A pause of 6 s, a [wall-clock step](suspended-machine-detects-no-pause.md) of 6 s and an [expired lease](../recovery/isolated-minority-serves-old-ring.md) now end the catch-up too, not only the verification.
The node stops committing, so its commits do not overtake the evidence, and it pulls from every home that is not `DOWN`. That holds for B as well: if it missed the write in a long pause or isolation, it fetches it from C before it votes.

**Tests.** All six cases of `MemorySnapshotTest` read a stale value without the change. Nothing was run on virtual machines.

**Cost.** Such a node votes only after a catch-up, and inherits a restart's [wait for a live but unreachable home](restart-beside-blocked-home.md).

**What remains.** A's wall clock has not stepped yet, and B has neither paused for 6 s nor lost its lease. A and B then answer until a witness's handshake reaches A.
`OpenBugsTest.memorySnapshotVotesWithOldRecords` still shows it.

**Proof, given that a short stall of one node delays no request.** Let the discarded execution be shorter than a heartbeat interval, send nothing to B, and save one write with C; then C stalls for 2 s.
In a second execution nothing is restored or written, and C stalls likewise. A's memory and clocks, B's state and all messages between them are the same, and a stalled machine resets no connection.
So A and B either answer both, or wait for C in every stall of C.

**Not built.** *Stop voting after losing all links:* A learns that a link is dead only after it has voted, and in the test its link to B survives. *Stop after losing any link:* every crash of one node would stop its
partitions until the verdict. *The VM generation ID:* it could shorten the window on hypervisors that have one, but there was no machine to test it on.

**Partly undone.** The catch-up after a measured pause or an expired lease [stopped all requests in ordinary faults](pause-beside-broken-link-stops-all-requests.md). Only a wall-clock step ends the catch-up now,
so what remains holds whatever B has experienced: `OpenBugsTest.homeThatWasIsolatedFormsAnOldQuorumWithASnapshot`. That case is a choice of availability, and the proof above does not cover it.

## A second attempt at the isolated home

A catch-up can now [pass a broken link](restart-at-blocked-address-does-not-vote.md), which was why it had been undone. So an expired lease discarded the catch-up again: `lumen-experiments/patches/catch-up-after-lease-expiry.patch`.

| Test | With the patch |
|---|---|
| `OpenBugsTest.homeThatWasIsolatedFormsAnOldQuorumWithASnapshot` | No stale read in seeds 1 to 10 |
| `LongPauseTest.nodesVoteAfterTheirLeasesExpireBesideABrokenLink` | Passes |
| `LongPauseTest.nodeVotesAfterItsLeaseExpiresBesideAHomeThatReceivesNothing` (new) | The node does not vote in 60 s, and by the code never. |

**Not kept.** A partition that heals in only one direction would leave two healthy homes unavailable, with no restart and no snapshot. And the same snapshot beside an isolation shorter than the lease would still be read.
