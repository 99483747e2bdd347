# Expected-to-fail tests of open bugs

Status: superseded by [test-suite-phases](test-suite-phases.md) for the scripts; current for the method of `OpenBugsTest`.

Independent testers (models) showed each bug of 0.2.0 with a script, on 13 harnesses that repeated each other. The scripts of the bugs
that stayed open are now in `lumen-tests/src/test/bugs`, on one harness. [The manual](../../docs/internals/testing.md#open-bugs) says how to run them.

## No failure by chance

| Question | Decision | Why |
|---|---|---|
| Which tests can fail the build? | Only those whose trigger does not depend on timing | A crash loop, a heap race or a rate is a `race`, even if it showed in every run. |
| A deterministic test does not show its bug | It is repeated alone, up to twice, after all others | On a busy machine a precondition can time out. One run with the bug proves that it is open. |
| Its harness fails all three times | The build fails | That is no chance, but a script that a change has broken. To pass would disable the test silently. |
| The harness of a race fails | Printed, and not repeated | The large ones check their own reference load, and give no verdict on busy CPUs. |
| Python or `unshare` fails | A harness failure | Results have the exit codes 10 to 13, so a syntax error is not taken for the bug. |
| No root, mount type, FUSE, cgroup v1 or memory | Skipped | As the fault tests in Java do. |

The runner enters a mount namespace before Maven mounts anything. Otherwise each test's namespace would copy the mounts of `PowerCutIT`,
and keep a file system alive across its simulated power cut. That was foreseen, and not observed.

## Scheduling

The first runner only counted CPUs. It started 240 nodes at once on a shared machine, the load average reached 480, and most of the
large tests gave no verdict. Now each test is confined with `taskset`. The mostly idle ones share a fifth of the CPUs, which also bounds what they
can take from `mvn verify`.

| Measured on 32 cores that other builds shared, at load averages of 60 to 370 | Wall time |
|---|---|
| 36 mostly idle tests, six at a time | 12.6 minutes, which was the duration of the longest |
| 26 of them in `scripts/test` | All had ended after 18 minutes, before `mvn verify` |
| The 9 large tests | Not measured together on their own CPUs. Unconfined, the longest took 182 s; its timeout is 310 s. |

Each remaining deterministic test showed its bug in every run that gave a verdict, at least three each. `core/reset-keys-batch-timeout` gave none once,
when 1,000 concurrent resets timed out; it now sends 20 at a time. A test that has since been removed with its bug once passed by chance, when a restart took over 30 s.
Each control passed, except those of `stress/new-clients-collapse` (no verdict) and `operator/secret-rotation-fails-requests`, where
requests failed without the trigger at a load average above 100. The results of those two mean something only on idle CPUs.

## Changes to the scripts

| Test | Change |
|---|---|
| `storage/repair-exceeds-ten-minutes` | It ends after 90 s if its rate would deliver less than half of the records in 10 minutes. |
| `disk/erasure-exceeds-ten-minutes` | Not shortened. A projection from 45 s of the copy rate gave 5,207 s, far from the 650 s that the cause predicts, so it was dropped. |
| The other tests of erasure | Not shortened: the promise is 10 minutes. They are idle, and start first. |
| `protocols/one-node-slot-map-strands-client` | It checks the slot map itself. With Debian's redis-py 4.3.4, the control failed too. |
| `history/timed-out-write-survives-delete` | A delete now asks every reachable home, so the home with the write is unreachable. |

`pause()` waits until the process has stopped. Before that, an import once completed at a load average above 100 although all its nodes had been sent SIGSTOP.

## In the simulator

The other known issues had been read from the code, or seen only once. `OpenBugsTest` reproduces them. Earlier failing seeds passed again as soon as a commit
changed the order of events, so each case applies its trigger directly, and accepts the first of ten seeds that shows the bug while its control does not.
The class took 8 to 13 s on three shared cores.

| Case | Such seeds, of 10 | What it models or measured |
|---|---|---|
| `unsealedResetErasesLaterWrite` | 10 | The test sends the frame of a 0.2.0 client to one home, at feature level 2. |
| `memorySnapshotVotesWithOldRecords` | 10 | A paused process is the snapshot. A second one with its disk, marked as verified, acknowledges the write. The witness then pauses for 1 s. |
| `isolatedMachinesServeOldRing` | 10 | Counted when the two machines were a minority. |
| `restartJustAfterOneWayPartitionBlocksWrites` | Not counted | |
| `waitingReplacementKeepsDeletedValue` | 10 | Counted when the bug still needed a stopped co-replica. |
| `unloggedDropErasesLaterWrite` | Not counted | A drop, a recovery and a restart at feature level 2. |
| `fullHomeKeepsDeletedValue` | 10 | It needs a partition. A home that was stopped instead erased the value. |
| `smallProfileRepairExceedsTenMinutes` | 10 | At 1/128 of the size, with fsyncs of 50 ms. Scaled up, 1.46 GB arrived in 10 minutes. |
| `manySendersReduceGoodputOfSlowHome` | 8 | Two slow homes delivered 19 to 41% of their nominal capacity to eight senders, and 38 to 73% to one, in 16 seeds. The threshold is the 40% of the goodput invariant. The 13% of seed 1155 did not recur. |
| `slowReplicaSetBlocksProducer` | 10 | The simulator has no blocking client, so the producer waits for `Router.hasRoom`. |
| `forgottenJoinerCannotBeRemovedDuringUpgrade` | Not counted | |
| `highLatencyFailsForwardedWrites` | 10 | 235 of 4,500 writes failed in each of two seeds. |
| `deadProxyConnectionsFailWrites` | 10 | All three connections of a client stall. |

The repair rate was also measured once on processes, with the small profile, a limit of 3 GiB and five reads a second. A home had missed 500,000 records of 4 KiB.
It had 3,165 after 61 s, and 21,331 after 91 s, when the run ended. The rate of those last 30 s is 1.5 GB in 10 minutes. The slower first minute was not traced.

## A recovery that 0.2.0 ends

The simulator cannot run 0.2.0. `OpenBugsTest.evictedDiskReplacesLaterWriteAfterAnOldNodeEndedTheRecovery` therefore recovers with this release, and then stores on every node
the final ring as 0.2.0 builds it: with no entry for the recovery's end, and with the evicted member not lost. The evicted disk rejoins, and sequence 100 replaces the saved 500.
The control keeps the ring of this release. The case was not run on processes of 0.2.0.

## An inherent limit

Records that the Kafka sink leaves in their topic are lost when its retention ends. Lumen never acknowledged them, and the broker deletes them, as for any consumer.
That is no bug, so it moved from the known issues to [the sink's page](../../docs/clients/kafka.md).

## Not covered

| Part of a known issue | Why it has no test |
|---|---|
| Rare bursts of errors with no known cause | They were seen on many machines or on a busy host, and no trigger is known. Not attempted. |
