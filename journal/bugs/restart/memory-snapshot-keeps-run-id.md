# A snapshot with memory resumed as the same run, and no witness objected

Status: open. What remains is a limit that no design removes.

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
