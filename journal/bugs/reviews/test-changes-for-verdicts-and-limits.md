# Review of the test changes for verdicts and limits

Status: current.

An independent reviewer (a model) read every changed or removed line of the tests, checkers, simulator and test scripts from 475a730a to 9c91cef6, the manual's changes, and the proofs below.
It changed no product code. A proof is accepted only if no design can tell its two executions apart, they require different answers, and they cover the whole known issue.

| Subject | Verdict |
|---|---|
| `ReplacementChecker` restarted no node for 40 s, after three seeds had failed. | **Loosened; restored** for the five faults that end in `DOWN`; 250 seeds passed. For the other five, it hides the open [wait beside a blocked home](../restart/restart-beside-blocked-home.md), which has scripted tests. |
| The limit after connection resets rose from 2.5 to 3.3 s. | **Loosened; now 2.8 s.** It takes 2.6 s. The first limit cannot return, because the 2 s now exclude the time without a connection. |
| `SavedValueChecker` excuses a later write of the whole router, after seed 810109 had failed. | **Looser.** That is the real extent of [the open bug](../history/two-values-both-saved.md). It requires no overtaking, so the seeds would also miss a regression of the fingerprint; `WriteChainModel` is exact. |
| `VerdictPhase` omits bursts with pauses for a slow home, after a phase had failed. | **A changed workload.** It hides the open bug of `SlowStateLoadTest.pausesThatCoverEveryBurstHideSlowHome`, which was added for it. |
| `CutoffChecker` still excuses a whole failed cut-off after any `recover`. | **Weaker than the promise now.** Only `CutoffRecoveryTest` checks that fix. |
| `ReplicaChecker`, `AbstentionChecker` and `MutantSeeds` | Stricter: a node's own report of a lack of capacity no longer excuses it. |
| Setups of `CutoffConflictTest` and `CutoffTrapTest` end in `TIMEOUT` instead of `CONFLICT`. | Accepted: the homes' records and the expected cut-offs are equal, and new cases have a real `CONFLICT`. A writer that reaches only two homes that disagree now times out. |
| `RespFixture` prevents reentrant tasks. | Accepted: a real event loop never runs a task inside a write. No assertion changed. |
| `EnvironmentIT.readsTheDiskOnExt4WithJournaledData` | **Could fail by chance; fixed.** Its `umount` flushed nothing while a parallel test's namespace had the mount, as a shell script confirmed. `mkfs` now writes the file. |
| `MemoryLimitIT`, and the other new tests with threads or processes | Reading found no other race. `MemoryLimitIT` asserts a measured peak, 401 to 421 of 512 MiB in four runs, and is skipped without cgroup version 1. |
| `WarmUpIT` failed once in a full run. | **A race of the product,** not of the test: the HTTP worker answered after a scratch node's event loop had ended, which halted the process. |
| `alerts-test.yml`, `AuditIT`, `MirrorTarget`, `PlannerTest`, `CutoffScheduleTest`, `UnreachableWitnessTest`, `WriterTimeTest`, `RepeatedSequenceTest`, `ThreadedNodeTest` | Accepted: each follows an intended change. `AuditIT` permits the principal `peer` for one key, which is [an open bug](../security/raised-generation-not-audited.md). |
| Deleted expected-to-fail tests and 13 scripts | Accepted: each has a regression test. Most no longer use processes, and that of the audit log uses ext4 instead of XFS. |
| Proof: [a rollback with all witnesses `DOWN`](../restart/rollback-with-all-witnesses-down.md) | **Accepted.** |
| Proof: [expiry up to the committed offset](../kafka/unclean-election-hides-expired-records.md) | **Accepted,** given that a sink must not fail after a clean election. Its test uses a model of the broker. |
| Proofs: [suspended homes](../restart/suspended-machine-detects-no-pause.md); [a snapshot with a live witness](../restart/memory-snapshot-keeps-run-id.md) | **Rejected.** Nothing requires the prompt answer in their second executions. Asking a majority, or the third home, would be right and slow. Only the snapshot has a failed attempt. |
| Proof: [a slow clock after a restart](../restart/slow-clock-after-restart-beside-dead-home.md) | **Rejected.** It holds for three nodes. A larger cluster has other clocks, and the known issue covers it too. |
| Proof: [damaged cut-off metadata](../cutoffs/recover-omits-returning-results.md) | **Rejected.** It holds only for the present format, which has two copies. |
| Proofs: [two values both `SAVED`](../history/two-values-both-saved.md); [two receive times](../history/retried-write-has-two-receive-times.md); [two sites](../feed/two-sites-keep-two-values.md) | **Rejected.** Each names a design that works, at a cost. Only the first has failed attempts. |
| Proof: [a replayed dead letter](../kafka/replay-stores-rejected-generation.md) | **Rejected.** It omits a crash, and a list of rejections outside the offsets would survive a rewind. Nothing was attempted. |
| Proofs: [write-backs on a slow disk](../overload/slow-disk-beside-dead-home-loses-goodput.md); [needless markers](../cutoffs/one-rejection-lets-a-cutoff-bill-the-loser.md) | **Rejected.** The first is a cost of this design. The second covers two of its three cases, and has a failed attempt. |
| `billing.md`: two lost disks can lose a closed cut-off, until a home that missed the closing has its copy. | **Narrowed,** from three. The tools [now report that state](../cutoffs/verify-ignores-closed-cutoff.md), and the loss remains. |
| P9 omits more on a full disk; exports and erasure need a free reserve; live writes precede only an unclosed cut-off. | **Narrowed** to the behaviour of open bugs, which the known issues list. |
| Half of the members is a quorum less often; 8 and 35 copies of cut-offs fit, instead of 19 and 100; a large HTTP body can get 429; an outage postpones a closing; a blocked meter alerts after 85 minutes instead of 30. | **Narrowed,** as recorded costs of fixes. P1 to P8 are unchanged. |
