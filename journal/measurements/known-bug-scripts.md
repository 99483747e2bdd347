# The testers' scripts against the fixes

Status: current for the commits that it names.

Independent testers (models) wrote a script for each bug that they showed on the processes of 0.2.0. The scripts are not in this repository. Each exits with 0 if the
behaviour is correct, 1 if its bug shows, and 2 if its harness fails.

## Release candidate

The second column is one run of each script on commit d931d88c, the 99 outside `stress/` at load averages of about 85 to 170. Later commits changed the refusal of outdated and replaced directories,
and the outcome of a named reset. The 13 adapted copies were written again by a reviewer (a model), from the last column.

Three scripts did not pass under that load, and passed when they were run once more: two whose Java program ended early, one of them with a `TIMEOUT`, and `secret-rotation-fails-requests`,
in which 142 of 143,600 writes timed out. A lack of CPU is the probable cause, but that was not shown.

The 99 scripts outside `stress/` ran again on 3e0cef5b, at load averages of about 60 to 75. 97 passed, `timed-out-write-survives-delete` showed its known issue, and **`secret-rotation-fails-requests` failed again**:
79 of 36,800 writes timed out. A further run had 120 timeouts, and one more was stopped before its verdict. Whether the rotation or the load caused that is unknown.

## Earlier runs

For the third and fourth columns, a verifier (a model) ran the scripts against the tarball of commit 1641487c plus the fixes of
the sink's leader epochs and of the Paxos timeout. Other tests shared the 32 cores, at load averages of about 70 to over 500.

Of 102 scripts, 100 passed every run. `history/timed-out-write-survives-delete` shows a [known issue](../../docs/known-issues.md).
`stress/many-clients-cpu-bound-nodes` and `stress/new-clients-collapse` were not run. A script shows one case of its bug, so a pass says nothing about other cases.

**`stress/slow-rack-uplink-fails-requests` failed 3 of 9 runs**, with 22,428 to 37,329 failed requests and no wrong answer, at load averages of 266 to 408.
It needs 8 idle CPUs, and the probable cause is their lack, as in [its earlier runs](../bugs/overload/slow-rack-uplink-fails-requests.md). Nodes logged `SLOW_CPU` in each, but two had almost no failure outside the phase with the slow uplink.
Three more runs, which the table omits, were pinned to 8 or 12 busy cores and measured the CPU time of the 75 nodes. The control had 30,000 failures once they got 1.6 CPUs in
total, and none from 1.7 to 3.8 after its start. With the slow uplink, both runs had failures at about 2.5 CPUs. A fourth, unpinned run got 4 CPUs, and passed. So that fault seems to need more CPU in reserve. No run had an idle machine.

Three runs on 15fd2269 and an otherwise idle machine then passed.

**Adaptations.** For 13 scripts, the result and the runs are those of an adapted copy. The control of each copy passed once. Four copies were also run against 0.2.0, and
showed their bugs: `erasure-exceeds-ten-minutes`, `deleted-value-stays-on-absent-home`, `unchecked-consumer-settings-lose-records` and `http-precondition-ignored`.
Two failed runs of faulty first copies are not counted: one lacked a harness file, and the Jedis one read its replies outside the retry.

| Script | Release candidate | Earlier result | Earlier runs | Adaptation |
|---|---|---|---|---|
| `backup/concatenated-exports` | Passed | Passed | 1 | |
| `backup/csv-merged-keys` | Passed | Passed | 1 | |
| `backup/import-read-role-unavailable` | Passed | Passed | 3 | |
| `backup/import-role-not-retried` | Passed | Passed | 3 | |
| `backup/non-utf8-argument` | Passed | Passed | 1 | |
| `backup/restore-replaces-newer-reading` | Passed | Passed | 1 | |
| `backup/silent-output-error` | Passed | Passed | 1 | |
| `backup/zone-abbreviation` | Passed | Passed | 1 | |
| `client/connect-first-seed-down` | Passed | Passed | 3 | |
| `client/connect-high-latency` | Passed | Passed | 3 | |
| `client/dead-io-thread-not-replaced` | Passed | Passed | 1 | |
| `client/failed-add-writes-other-key` | Passed | Passed | 1 | |
| `client/forbidden-batch-looks-retryable` | **Harness failure**, then passed | Passed | 3 | |
| `client/null-argument-fails-other-calls` | Passed | Passed | 1 | |
| `client/refused-delete-is-applied` | Passed | Passed | 1 | |
| `client/reset-outlives-deadline` | Passed | Passed | 3 | |
| `core/conflict-applied-during-join` | Passed | Passed | 1 | |
| `core/duplicate-renews-receive-time` | Passed | Passed | 1 | |
| `core/reset-keys-batch-timeout` | **Harness failure**, then passed | Passed | 3 | |
| `disk/directory-lock-released` | Passed | Passed | 1 | |
| `disk/erasure-exceeds-ten-minutes` | Passed | Passed | 1 | The delete names its sequence, which RESP now requires. The original exits with 2. |
| `disk/failing-disk-never-evicted` | Passed | Passed | 3 | |
| `disk/failing-joiner-never-aborted` | Passed | Passed | 1 | |
| `disk/snapshot-discredits-intact-node` | Passed | Passed | 1 | |
| `disk/stat-error-destroys-segment` | Passed | Passed | 1 | |
| `gateway/aborted-batches-exhaust-heap` | Passed | Passed | 1 | |
| `gateway/dbsize-without-quorum` | Passed | Passed | 1 | |
| `gateway/pipelined-read-exhausts-heap` | Passed | Passed | 1 | |
| `gateway/reset-key-slows-pipeline` | Passed | Passed | 3 | The reset names the key's version, which RESP now requires. The original exits with 2. |
| `gateway/withheld-reply-evicts-client` | Passed | Passed | 3 | |
| `history/check-history` | Passed | Passed, and once with `selftest` | 3 | Over RESP and HTTP, resets name the version and deletes the generation, and a reset that is rejected for another version counts as refused. Only Java deletes without a sequence. The original exits with 1. |
| `history/deleted-value-stays-on-absent-home` | Passed | Passed, and once with `down` | 1 | The delete names its sequence, which RESP now requires. The original exits with 2. |
| `history/false-superseded-in-pipeline` | Passed | Passed, and once with `pause` | 1 | The reset names the key's version, which RESP now requires. The original exits with 2. |
| `history/late-copy-renews-receive-time` | Passed | Passed | 1 | |
| `history/repeated-reset-erases-saved-writes` | Passed | Passed, and once with `http` | 1 | Both resets name the same version, as the manual now requires. The original exits with 2. |
| `history/rolled-back-node-votes` | Passed | Passed, and once with `moved` and with `observers` | 1 | |
| `history/superseded-after-reset` | Passed | Passed | 1 | The reset names the key's version, which RESP now requires. The original exits with 2. |
| `history/timed-out-reset-erases-saved-writes` | Passed | Passed | 1 | The reset names the key's version, which RESP now requires. The original exits with 0, but tests nothing, because its reset is refused. |
| `history/timed-out-write-survives-delete` | Fails: a [known issue](../../docs/known-issues.md) | Fails: a known issue | 1 | It uses `lumen delete`, which cannot reach the isolated home. The original exits with 0, but tests nothing, because RESP refuses its deletes. |
| `kafka/consumer-protocol-rebalance-kills-task` | Passed | Passed | 1 | |
| `kafka/crash-replay-undoes-reset` | Passed | Passed | 1 | |
| `kafka/deleted-dead-letter-topic-hangs-task` | Passed | Passed | 1 | |
| `kafka/failed-transformation-loses-records` | Passed | Passed, and once with `log-only` and with `no-topic` | 1 | |
| `kafka/fast-dead-letter-fails-task` | Passed | Passed | 1 | |
| `kafka/pause-during-rebalance` | Passed | Passed | 1 | |
| `kafka/pause-during-revocation-loses-records` | Passed | Passed | 1 | |
| `kafka/pause-resume-stalls-task` | Passed | Passed, and once with `outage` | 1 | |
| `kafka/recreated-cluster-not-noticed` | Passed | Passed | 3 | |
| `kafka/recreated-topic-skips-records` | Passed | Passed, and once with `outage` | 1 | |
| `kafka/refused-new-keys-block-overwrites` | Passed | Passed | 1 | |
| `kafka/slow-restart-loses-metrics` | Passed | Passed | 3 | |
| `kafka/unchecked-consumer-settings-lose-records` | Passed | Passed, and once with `auto-commit` | 1 | The REST call cannot see the worker's settings, so a task that fails with `Set consumer.override.` and has committed nothing also counts as a refusal. The original exits with 2. |
| `operator/check-stop-ignores-broken-link` | Passed | Passed | 1 | |
| `operator/check-stop-ignores-expired-certificates` | Passed | Passed | 1 | |
| `operator/check-stop-ignores-full-home` | Passed | Passed | 1 | |
| `operator/check-stop-ignores-slow-disk` | Passed | Passed | 1 | |
| `operator/empty-data-directory-setting` | Passed | Passed | 3 | |
| `operator/isolated-node-stays-ready` | Passed | Passed | 1 | |
| `operator/issue-restores-revoked-token` | Passed | Passed | 1 | |
| `operator/metrics-healthy-after-two-racks-fail` | Passed | Passed | 1 | |
| `operator/reload-during-start-kills-node` | Passed | Passed | 1 | |
| `operator/secret-rotation-fails-requests` | **Failed**, then passed | Passed, and once with `in-turn` | 3 | |
| `operator/switch-inverts-setting` | Passed | Passed | 3 | |
| `operator/total-outage-no-critical-alert` | Passed | Passed | 3 | |
| `operator/untrusted-certificate-looks-healthy` | Passed | Passed | 1 | |
| `operator/verify-repairs-into-deleted-segment` | Passed | Passed | 1 | |
| `protocols/invalid-delete-swaps-replies` | Passed | Passed | 1 | |
| `protocols/jedis-pipeline-fails-rolling-restart` | Passed | Passed | 3 | `JedisWriter` has the retry that docs/resp.md now prescribes. The original still exits with 1: the manual's claim was corrected, not the server. |
| `protocols/one-node-slot-map-strands-client` | Passed | Passed | 3 | |
| `protocols/resent-pipeline-deletes-new-reading` | Passed | Passed, and once with `cluster` | 1 | Each delete names its sequence. The original exits with 0, but tests nothing, because its deletes are refused. |
| `protocols/scan-cursor-rounded-skips-keys` | Passed | Passed | 1 | |
| `review/conflict-replaces-saved-value` | Passed | Passed | 1 | |
| `review/http-precondition-ignored` | Passed | Passed | 3 | The delete and the reset have `Lumen-Sequence` and `Lumen-Version`, so that only the precondition can refuse them. The original exits with 0. |
| `ring/abandoned-ring-still-serves` | Passed | Passed | 1 | |
| `ring/aborted-removal-blocks-eviction` | Passed | Passed | 3 | |
| `ring/blocked-replacement-prevents-eviction` | Passed | Passed | 3 | |
| `ring/crash-loop-prevents-eviction` | Passed | Passed | 3 | |
| `ring/gossip-split-never-heals` | Passed | Passed | 3 | |
| `ring/hung-disk-replacement-refused` | Passed | Passed | 1 | |
| `ring/init-creates-second-cluster` | Passed | Passed | 1 | |
| `ring/init-serves-empty-ring` | Passed | Passed | 1 | |
| `ring/join-completes-with-dead-homes` | Passed | Passed | 1 | |
| `ring/new-node-joins-wrong-cluster` | Passed | Passed | 1 | |
| `ring/one-broken-link-evicts-node` | Passed | Passed | 3 | |
| `ring/recover-blocked-by-small-joiner` | Passed | Passed | 1 | |
| `ring/recover-discards-surviving-records` | Passed | Passed | 1 | |
| `ring/recover-reports-false-success` | Passed | Passed | 1 | |
| `ring/recover-times-out-during-copy` | Passed | Passed | 3 | |
| `ring/recovered-cluster-reports-abandoned` | Passed | Passed | 1 | |
| `storage/equal-hash-keys-block-catch-up` | Passed | Passed | 1 | |
| `storage/equal-hash-keys-lost` | Passed | Passed | 1 | |
| `storage/full-xfs-blocks-move` | Passed | Passed | 3 | |
| `storage/full-xfs-rename-crash` | Passed | Passed | 1 | |
| `storage/larger-value-two-full-homes` | Passed | Passed | 3 | |
| `storage/nearly-empty-table-full` | Passed | Passed | 3 | |
| `storage/no-free-inode-crash` | Passed | Passed | 1 | |
| `storage/repair-exceeds-ten-minutes` | Passed | Passed | 3 | |
| `storage/restart-exceeds-memory-limit` | Passed | Passed | 3 | |
| `storage/scrubbed-segment-recycled` | Passed | Passed | 1 | |
| `stress/many-clients-cpu-bound-nodes` | Fails: a [known issue](../../docs/known-issues.md) | Not run | 0 | |
| `stress/new-clients-collapse` | Fails: a [known issue](../../docs/known-issues.md) | Not run | 0 | |
| `stress/pause-in-each-burst-makes-node-slow` | Passed | Passed | 3 | |
| `stress/recurring-pauses-evict-node` | Passed | Passed | 3 | |
| `stress/slow-rack-uplink-fails-requests` | Passed | Passed 6, **failed 3** | 9 | |
