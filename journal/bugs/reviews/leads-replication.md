# Leads of the core tester

Status: current, as a record of that review. The [known issues](../../../docs/known-issues.md) have what is open.

An independent tester (a model) left these leads after checking histories on mixed releases, delayed links and 75 nodes. An outcome without a link or a run is from reading the code.

| Lead | Outcome |
|---|---|
| A conflict through a 0.2.0 node replaced a saved value during a removal | Real, in more mixes than the README named. [Partly fixed](../replication/old-coordinator-conflict-during-copy.md). |
| Repair under one hash tag estimates almost nothing as missed | [Fixed](../replication/slow-catch-up-exceeds-ten-minutes.md). |
| On 75 nodes, writes without a quorum get `TIMEOUT` up to 20 s after the fault | Real, and unchanged. `HomeGroup` counts the 2 s from the first unanswered request on each link, so a sender that was idle notices the fault later. The outcome is an explicit error, and none of the tester's 1,810 refused writes appeared. Refusing earlier needs a probe before each write on an idle link, or lets gossip change a quorum. The architecture page now says when the 2 s begin. It is [a known issue](../overload/idle-coordinator-late-timeout.md). |
| Writes get `TIMEOUT` 0.3 s after their reset | Not established. The tester had 15 of 240, on a busy machine. A shortened rerun had 1 of 120, while three JVMs were starting, and none at the same delays without that. This fits the [documented rule](../../../docs/clients/versions.md#reset) for a node that has paused, but the pause was not confirmed. |
| An import of the cluster's own export reported a conflict, with racing resets | No bug. Its message is that for [conflicts of reset keys](../../../docs/operations/backup.md#conflicts-of-reset-keys), which a row from a reset's own second causes. The stored reading stayed, and the checker found no violation. The row itself was not identified. |
| From a receiver's fifth run on, `CopyProgress` ignores steps below the earlier count | Real, and unchanged. A run that starts again from its first step cannot be told from [a crash loop](../ring/failing-joiner-never-aborted.md), which keeps the ring joint. The abort loses nothing, and the change can be repeated. The manual now names the rule. It is [a known issue](../ring/fifth-run-aborts-advancing-copy.md). |
| TLS, wrong clocks, full disks, `recover`, erasure, and delays on a relayed cluster | Not tried, by the tester or here. |
