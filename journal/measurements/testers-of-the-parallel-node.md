# Testers of the parallel node, the cut-offs and the feed

Status: current.

Independent testers (models) had a tarball, the manual and the promises, and 30 minutes each on a machine with a load average near 100. They used real processes in private namespaces. None lost an acknowledged write.

| Build | Tried without a find | Finds |
|---|---|---|
| c550499a | Saturated nodes: six runs of mixed load with 190 M writes on up to 2 M keys, through kills, pauses, partitions, erased and rolled-back disks, a memory limit and small disks. Each ended with a restart of all, `verify` and a read of every key. Unread keys converged in 137 s under saturation. | [`verify` with timed readings](../bugs/replication/verify-lists-equal-timed-readings.md), and compaction that stalled beside worker threads. Both are fixed. |
| c550499a | Seven cut-offs of up to 600,000 keys, with kills, a lost disk and a join. Imports of 680,000 rows in four encodings, and 450 fuzzed or re-saved files against 0.3.0's parser. Counts, events, the feed and the mirror through ten rounds of faults; a two-way mirror with `recover` on each side; erasure at the target. | The same `verify` bug, and [the status during a cut-off's refresh](../bugs/cutoffs/refreshing-node-reports-no-vote.md), which is fixed too. |
| About 4bada50f | The router: 24 to 48 reconnecting TLS clients beside RESP and HTTP, on 3 to 30 nodes, in ten runs with pauses, isolation, slow links, changed addresses, a proxy as the seed, and a rolling upgrade with a rollback. It did not confirm that relays or deferred links were active. | None. Unexplained: 8 timeouts at a cold start of 30 nodes, and 22 `OVERLOADED` writes at the gateways during restarts. |

The first two used no TLS, and at most four nodes. Five reads returned the loser of a conflict in runs with faults, and none without. [A repetition](../bugs/replication/reads-of-a-losing-value.md) found that only with a home `DOWN`, which the manual allows.

## A review of the changed tests

A reviewer (a model) read every changed test line since 6d7011b8.

- The simulated overload tests run without [deferred links](../decisions/link-plan.md), which TLS clients use by default. Only `ManyClientsLinksTest` and some seeds have them.
- The checker of C4 excuses a failed cut-off for any two values of one version, which is wider than the manual.
- `WatermarkTest` allows 640,000 instead of 160,000 bytes, as the keyed round covers changing records again. `PathPolicyTest` follows [the backoff](../decisions/uplink-limit.md).
- Three costs were missing from the changelog, and were added.

`CopyMutationSeedsTest` then failed at 2d60cc09: with one copy source, seed 45 broke liveness before seed 46 broke P2. Its key had two values, and its third home was half reachable, so the mutated copy is the probable cause; unmutated, the seed passes.
The search for a safety violation now skips such seeds, and must still find one within 400.
A second reviewer found that slightly looser, with no promise weakened. It also found the cut-off checker's exceptions **wider than the manual**, which [is corrected](../bugs/cutoffs/checker-was-wider-than-the-manual.md):

- One home that gets a losing value after a higher version excuses it, where the known issue needs two. That now includes a higher version earlier in the same frame.
- Any change of homes, or any home that is `DOWN` or lost, excuses a losing value, even if a rejecting home survives.
- One abstention excuses a failure of any cause.
