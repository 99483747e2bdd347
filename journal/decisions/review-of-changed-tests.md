# Review of the tests that changed between 3ba701aa and 116da4f0

Status: current.

No fault or overload test may become easier, and the promise of a deleted mechanism keeps a test that is as strict. This review read every changed or deleted
test, checker and fault script of that range. A verdict rests on the code alone unless it names a run.

## Weaker, and corrected

| Test | Finding |
|---|---|
| `RecordIndependenceTest.stalledReplicaSetBehindARelayFailsOnlyItsOwnKeys` | Its text was unchanged, but it used no relay once they were off by default. It turns them on again, and passes. |
| `LogEraserTest`'s drop case, and the two `ErasureTest` cases that replace `joinRewritesTheLogsWithoutAnyDelete` | The drop case now requests the erasure itself, so it no longer shows that every drop erases. `AbortedJoinerTest` shows that outside the ring. For a member, the new cases had only a delete after the drop, and an earlier one could [stay on disk](../bugs/erasure/late-drop-keeps-a-deleted-value.md). That is fixed, with a test. |

## Weaker, and the product fails the earlier form

| Test | Finding |
|---|---|
| `BatchingPolicyTest` | Run: `addsNoDelayAtLowRate` and `reachesMaximumAtHighRateAndReturnsToZero` fail, each with an interval of 10 ms instead of 0. The first is the [intended trade](low-load-batching.md), and the manual states it. The second required no delay 1 s after a load falls to 0.1 MB/s. Its successor has a sequential sender, allows 7 s, and then a delay for 0.2% of the writes. Neither is a fault test, but latency at low load is less protected. |
| `BackgroundBudgetTest.copyBesideLiveTrafficHasNoMaximumRate` | It requires over 50% of the disk where at most 10% was allowed, so both cannot pass. The limit was a deleted mechanism. The cases for live throughput and for a saturated disk are unchanged. No successor bounds the live latency that the limit protected: a rebuild [measured](watermarks.md) a p99 of 30 ms against 14.5. |
| `ReplicaChecker.recordOmissions` | P9 now exempts a missing record if the disk was full at any time of the catch-up, not only at the first vote. By [its entry](../bugs/restart/omission-outlasts-a-full-disk.md), seeds 21027 and 21222 of 258f264f fail the earlier form. Accepted: that form contradicted `docs/guarantees.md`, the product omits under the same condition, and both other homes must still have the record. The checker does not verify that the disk refused that particular record. |

## As strict

| Test | Finding |
|---|---|
| `ExecutionsTest.writeToOldQuorum` | Same assertion. Run: both forms pass, and both detect `NO_JOINT_QUORUM` by P2. The new one does not depend on the order of frames. |
| `WriteOrderTest` | The hedge case holds the reply that it was meant to hold. Run: the whole earlier class passes. The keys are now untracked, because a new case restarts nodes, and P7 rejects keys that no `Meter` has. |
| `WriteChainTest` | Four cases keep their assertions. The fifth required that one refusal ends waiting duplicates, which no longer wait. `aRefusalIsReportedAtOnce` and a random model replace it. |
| `WorkerCountTest`, `KeyRangesTest` | The first follows new thresholds, and still checks the hysteresis. The second checks `KeyAffinityTest`'s promise, one worker for a key's unanswered writes, in 20,000 random steps. |
| `MutationTest.scriptDetectsUnorderedPathChange` | Its rule is deleted. `PathChangeOrderTest` is unchanged. Run: it fails without the sequencer, which now alone keeps the order. |
| `SEAL_ROUND_OMITS_HOMES` | It has a new script, and the earlier one remains as a test. |
| `OverloadTest`, `SlowStateLoadTest` | Same workloads. The bound rose from 30% to 60%, and two expected failures now require the correct result. No other load test changed. |
| Six cases of `OpenBugsTest` | Each is a regression test with the same trigger, in `WriteOrderTest`, `RouteChoiceTest`, `DeadProxyTest` or `WatermarkTest`. They use 1 to 5 seeds; five of them had searched 10. |
| `RelayTest`, `RelayedReadSizeTest`, `PathPolicyTest` | They turn relays on at the earlier default. Half of the random seeds still use relays. |
| `HomeBalancerTest`, `BacklogTest` | The first went with its class, and the manual promises no such balance. The second calls a renamed method. |
| `FrameHolds`, `SeedRun`, `Mutation` | Holds of fetches include the new fetches, and seeds only gained traffic. No random fault selects `GET_WATERMARK`, `QUERY` or `LIST_CHANGES` by type. |

The other changes add cases or follow signatures. No existing fault script changed.

## The rotation of the secret

The known issue was removed for an [inferred cause](../bugs/security/secret-rotation-fails-requests.md). One more run of three rotations with each build, 60 nodes on 2 CPUs:

| Build | Failed writes | Slowest pipelines, with a deadline of 5 s |
|---|---|---|
| 258f264f | 0 of 201,400 | 2.5, 2.0 and 4.9 s |
| 116da4f0 | 0 of 130,200 | 2.3, 1.4 and 1.1 s |

Other work on the machine differed between the runs. They support the cause, but do not prove it, since the earlier build had no timeout either. The issue never had a test,
so none became easier, and the removal stands. Renewing all certificates at once keeps the earlier cost, and was not run.
