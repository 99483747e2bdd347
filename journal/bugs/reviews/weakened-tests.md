# Tests and promises that were weakened before 0.2.0

Status: current, as a record of that review. The [known issues](../../../docs/known-issues.md) have what is open.

A review (by a model) of the project's records at 0beeb8a listed 18 weakened or flaky tests and promises, F1 to F18, and six seeds that had failed
without a directed test. This is the outcome of each. [test-changes.md](test-changes.md) has the reviews of the changed tests.

| Item | At 0beeb8a | Outcome | Evidence |
|---|---|---|---|
| F1 | The independent check lets a timed-out first write appear after a delete without a sequence. | **Kept; known issue.** [No complete fix exists](../versions/timed-out-write-survives-delete.md). The exemption already ends once any reply has shown a reading. | `test_allows_late_write_only_after_delete_of_no_reading` |
| F2 | 10% of one key's writes could be reordered. | **Restored:** none, during any fault. [The router is fixed](../gateways/false-superseded-in-pipeline.md). | `WriteOrderTest`; the runs of F12 |
| F3 | One hedge exempted a pipeline's writes, and 20 failed the test. | **Restored**, with the manual's promise. One round must equal the model. | `test_interface.py` passed at a load average above 100. |
| F4 | The manual no longer promised a rotation without errors. | **Restored**, and [fixed](../security/secret-rotation-fails-requests.md). | `HandshakeTest`; one rotation on 6 nodes in F12 |
| F5 | "No seed violates an invariant", although failed seeds had only been reordered | **Corrected.** The manual says that this holds for one commit. | The seeds below |
| F6 | A client was exempt from `AVAILABILITY` if each node that it knew was impaired at some time. | **Narrowed** to the homes that started or got the partition after the client's last 3 s with a healthy link to a known node. | `ClientDiscoveryTest.partitionAfterTheQuorumMovesExemptsNoFailure` |
| F7 | Any client that knew no live address was replaced. | **Narrowed:** the seed fails if a live node has voted since before those 3 s. For held handshakes, see seed 9779. | `ClientDiscoveryTest.clientThatIgnoresNewAddressesIsNotReplaced` |
| F8 | Any backoff in the ring extended the liveness timeout of the whole cluster, by up to 24 h. | **Narrowed.** A backoff that a restart has ended extends nothing, and a rejoin backoff only its own node's timeout. A delay may grow only with that disk's earlier backoffs. A stall's backoff still covers the cluster. The wait for `SLOW` and the forgotten ring were already bounded. | `BackoffChecker`, `SlowRejoinTest`, `ForgottenRingTest` |
| F9 | `PathChangeOrderTest` omitted delays of 300 and 400 ms, and its first 3,000 outcomes. | Restored. The bug is [partly fixed](../overload/high-latency-fails-forwarded-writes.md), and a known issue. | `PathChangeOrderTest` | |
| F10 | A key with two values need not be listed as silent, and a write with status 409 could win. | **Restored** for [the listing](../client/silent-list-omits-keys.md), and for [a value that all homes hold](../replication/conflict-replaces-saved-value.md). If a home lacked it, either value of the same second can win. | `HistoryCheckerTest`, `RepeatedSequenceTest` |
| F11 | The rollback test got a read that creates a witness. | **Kept, and bounded.** No node can detect an unwitnessed rollback. A new test requires detection with no read, 300 ms after a direct client's write. | `ExecutionsTest.directWriteHasAWitnessAfterOneHeartbeat` |
| F12 | The independent check, the fault tests and the fleet runs predated the release. | **In part.** The check [passed on 3 and 6 nodes](../../measurements/independent-check.md#after-release-020). Its relayed path, the 30-minute fault tests and the fleet were not repeated for this table. | Commit e16e4b18 |
| F13 | The independent check exempted full homes, and avoided short eviction delays and shared cores. | **Narrowed:** full homes and their errors are exempt only while an injected fault fills them. **Restored:** `detection-times` passes with a delay of 15 s, and forbids `SLOW` after its pause. Large clusters on shared cores were not repeated. | `test_exempts_full_nodes_only_during_a_filling_fault`; the runs of F12 |
| F14 | The errors of new clients had left the manual. | **Restored** as a known issue. | `stress/cold-cluster-fails-requests` |
| F15 | `OverloadTest` accepts 50 and 70% of the capacity, and the seeds 40%, instead of 90%. | **Open.** The limit for eight forwarding nodes rose from 40 to 80%. The others stay, [for measured reasons](../overload/forwarding-senders-reduce-goodput.md#why-the-limits-are-below-90). | `OverloadTest` | |
| F16 | `RingChangeIT.joinsAndRemovesConcurrentlyUnderLoad` had failed once. | **Not reproduced** since [its probable fix](../../decisions/ring-refresh.md). | 4 of 4 runs passed. |
| F17 | `RollingRestartIT` was flaky, and patches redis-py. | **A new cause is fixed.** It failed 4 of 4 runs in a new checkout, because only other tests installed node-redis. The patch stays, as in the manual. | 6 of 6 runs then passed. |
| F18 | Tests were skipped whenever their setup command failed. | **Fixed.** With `CI=true` and the kernel feature present, that failure fails the build. `FaultTestIT` had also omitted its partitions silently. cgroup v2, systemd and ZFS remain untested. | `Facility`; `scripts/test-open-bugs`. Both were run with a failing setup command. |
| Seed 5188 | Stalled changes kept the ring joint. | **[Fixed](../ring/stalled-replacements-keep-ring-joint.md).** | `StalledChangeTest.replacementsThatStallInTurnDoNotStarveJoiner` |
| Seed 5821 | Writes with two healthy homes were refused. | Replayed, and [fixed](../overload/slow-coordinator-keeps-traffic.md). | `SlowCoordinatorTest` | |
| Seed 1155 | Slow homes delivered 13% of their capacity. | [Fixed](../overload/forwarding-senders-reduce-goodput.md) beside a healthy home. **Open; known issue** if all three are slow. | `OverloadTest.eightForwardingNodesGetMostOfTheCapacityOfSlowHomes` | |
| Seed 9779 | Replays at 6e89686. The client's handshakes with both healthy homes were held, and it never polled the one reachable node. | The check was wrong: such a link is impaired. **[The polling is fixed](../client/connect-first-seed-down.md).** | `ClientConnectTest.pollsTheOnlyReachableNodeWithinOnePass` |
| Seed 3954 | Replays at the parent of b843ef2. The client's last known nodes left 2.3 s after their successors entered the ring. | **A documented limit:** a client has no other source of addresses. | `ClientDiscoveryTest.clientIsReplacedIfAllNodesMoveAtOnce`, `clientFollowsNodesThatMoveInTurn` |
| Seed 8715 | Replays at fd6c1b7. The healthy homes started after the client had been cut off. | **The same limit.** Requests succeed 3 s after the partition heals. | `ClientDiscoveryTest.partitionBeforeTheQuorumMovesFailsWritesUntilItHeals` |

The runs of F16 and F17 were on 94bb83a5, confined to 2 of 32 shared cores, at load averages of 37 to 164.

## Seed 300

The first 400 seeds with the narrower checks had one failure, of P9, whose check they had not changed. A node with a full disk had voted without a record
that both other homes held, as the manual allows. Its disk then got space, and the ring changed 1.6 s later, before the repair.
`ReplicaChecker` repeats its check for each ring, and allowed the omission only while the disk was full.

The checker was wrong. It now remembers each omission that it has accepted, until that run has the record, and still requires the record on both other homes.
`FullDiskCatchUpTest.ringChangesAfterSpaceReturnsAndBeforeOmittedRecordsAreRepaired` failed with the old checker. The seed passes with only this change.

## Seed 301

The next 400 seeds, on a later commit, had one failure of `OUTCOME`. That was [a product bug](../replication/hedge-hides-higher-sequence.md). With its fix, seeds 1 to 400 pass.
