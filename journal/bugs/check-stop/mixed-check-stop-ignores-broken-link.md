# During an upgrade, check-stop missed a broken link between two 0.2.0 nodes

Status: superseded by [version-fence](../../decisions/version-fence.md).

**Found by** an independent tester of upgrades (a model), on processes. With all packets dropped between two 0.2.0 nodes, an upgraded seed approved
its own stop. Then 100 of 100 writes were `UNAVAILABLE`.

**Cause.** A 0.2.0 node sends no [report of its links](check-stop-ignores-broken-link.md), and has `PEER_UNREACHABLE` only while UDP still arrives.
The absence of that problem counted as a working link.

**Fix.** A link between two such homes counts only if one of them confirms it within 2 s. `LinkCheckRequest` uses `CHECK_COPY`, for which 0.2.0 asks
the named sources over TCP. Refusing every stop beside two 0.2.0 homes would have blocked the rolling upgrade.

**Cost.** Two requests for each such pair, and 2 s if a link is broken. A seed that reaches neither home refuses. Readiness and the partition counts
do not send these requests, and a 0.2.0 seed answers as before.

**Tests.** `MixedReleaseStopCheckTest`, which fails without the fix. The tester's script and its control each passed 3 of 3 runs. A rolling upgrade of
four 0.2.0 nodes with `check-stop` before each stop completed in 3 of 3 runs.
