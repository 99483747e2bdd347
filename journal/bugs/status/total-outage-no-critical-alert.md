# With every node dead, no critical alert fired

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). A real Prometheus raised only the warning `LumenScrapeFailed`.

**Cause.** `LumenWritesStopped` compared a rate with 0, and absent series have no rate. All other critical rules need live nodes too.

**Fix.** The rule uses `unless`, and the new `LumenClusterUnreachable` is critical when no node answers for a minute. Operators must load the new file.

**Test.** A case in `monitoring/alerts-test.yml` failed for both alerts with the old rules.
The script and its control passed 3 of 3 runs, on a real Prometheus.
