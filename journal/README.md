# Journal

One entry for each design decision, measurement or bug, with the options that lost. An entry describes the code of its
time; its status says whether it still holds. `scripts/index-journal` generates this page.

## decisions

- [Access control](decisions/access-control.md): current
- [Admission by net growth](decisions/admission.md): current
- [The audit log](decisions/audit-log.md): current
- [Writes that a caller waits for](decisions/awaited-writes.md): current
- [A budget for background work](decisions/background-budget.md): current
- [Commit batching, socket polling and TLS in bulk](decisions/batching.md): current
- [The change feed](decisions/change-feed.md): current
- [A full home pulls before another one stops](decisions/check-stop-pulls.md): current
- [How the history checker, the seeds and bench check generations](decisions/checking-generations.md): current
- [Packaging the Java client](decisions/client-packaging.md): current
- [What the Java client does around the router](decisions/client-requests.md): current
- [A busy Java client: more threads, or forwarding](decisions/client-threads.md): current
- [DBSIZE and scans of stock cluster clients](decisions/cluster-client-counts.md): current
- [The whole cluster's state from any node](decisions/cluster-status.md): current
- [What a ring change copies in a tie](decisions/conflict-marker-copies.md): current
- [What a node's CPU goes to on the national fleet: stalls](decisions/cost-of-stalls.md): current
- [Reloading credentials](decisions/credentials-reload.md): current
- [Billing cut-offs](decisions/cutoffs.md): current
- [The data path: direct and forwarded, paced output, credit](decisions/data-path.md): current
- [Dead connections and changed addresses](decisions/dead-connections.md): current
- [A ring change erases only after a delete](decisions/deferred-erasure.md): current
- [Environments](decisions/environments.md): current
- [Erasing deleted values](decisions/erasure.md): current
- [Eviction follows from one invariant](decisions/eviction-invariant.md): current
- [Evicting a slow node, and maintenance](decisions/eviction.md): current
- [Expected-to-fail tests of open bugs](decisions/expected-failures.md): superseded by test-suite-phases
- [Detecting a truncated export](decisions/export-integrity.md): current
- [The phi model and its thresholds](decisions/failure-detection-phi.md): current
- [Dead or busy](decisions/failure-detection.md): current
- [Flow control: queues that are bounded in time](decisions/flow-control.md): current
- [The cost of a write through RESP, HTTP and the sink](decisions/gateway-cost.md): current
- [Isolation in the gateway](decisions/gateway-isolation.md): current
- [Gossip](decisions/gossip.md): current
- [The handshake thread](decisions/handshake-thread.md): current
- [The HTTP port](decisions/http-port.md): current
- [Importing files with columns of their own](decisions/import-columns.md): current
- [An import writes whole versions](decisions/import-of-versions.md): current
- [JVM options of a node](decisions/jvm-options.md): current
- [What the Kafka sink accepts](decisions/kafka-exactness.md): current
- [Generations in the Kafka sink](decisions/kafka-generations.md): current
- [Isolating replica sets in the Kafka sink](decisions/kafka-isolation.md): current
- [The Kafka sink rereads a partition after every leader election](decisions/kafka-leader-epochs.md): current
- [The Kafka sink's flow control](decisions/kafka-sink.md): current
- [Lasting faults in the random mix](decisions/lasting-faults.md): current
- [Delete, reset and silent keys](decisions/life-cycle.md): superseded by versions
- [Links by the number of clients](decisions/link-plan.md): current
- [Commits and wake-ups at the fleet's load](decisions/low-load-batching.md): current
- [Of two values for one version, the value that two homes hold wins](decisions/majority-value.md): current
- [`SLOW` needs a measured cause](decisions/measured-verdicts.md): current
- [Mutations without branches in protocol code](decisions/mutations.md): current
- [Named tokens](decisions/named-tokens.md): current
- [A saturated event loop forks its reads and its table writes](decisions/node-fork-join.md): superseded by node-threads
- [Each thread of a saturated node processes the frames that it has read](decisions/node-threads.md): current
- [A catch-up uses its whole share, the workers and both sources](decisions/parallel-catch-up.md): current
- [A node reports its own pauses in surveys](decisions/pauses-in-surveys.md): current
- [Fewer polls for RESP and HTTP, and what limits the client](decisions/poll-interval.md): current
- [A power cut on one machine](decisions/power-cut-test.md): current
- [Prometheus discovers its targets from any node](decisions/prometheus-target-discovery.md): current
- [Protocol versions and the feature level](decisions/protocol-versions.md): current
- [Reads at the start of a stall, and when the workers start](decisions/reads-at-a-stall.md): current
- [Record format 2](decisions/record-format.md): current
- [Relays for every sender](decisions/relays.md): current
- [Repair beside a busy event loop](decisions/repair-under-load.md): current
- [Catch-up, copying and anti-entropy](decisions/repair.md): current
- [A replay that copies each record once](decisions/replay-pipeline.md): current
- [The cost of a replica write](decisions/replica-write-cost.md): current
- [The replication protocol](decisions/replication-protocol.md): current
- [Only releases from 0.4.0 on run beside this one](decisions/require-level-4.md): current
- [One resource plan, and one gateway for RESP and HTTP](decisions/resource-plan.md): current
- [Export and import](decisions/resp-export.md): current
- [Hot keys in a RESP pipeline](decisions/resp-hot-keys.md): current
- [The RESP pipeline](decisions/resp-pipeline.md): current
- [A returning directory merges, or is suspect](decisions/returning-directories.md): current
- [Review of the tests that changed between 3ba701aa and 116da4f0](decisions/review-of-changed-tests.md): current
- [Rings that do not descend from each other](decisions/ring-ancestry.md): current
- [Ring changes that cannot complete](decisions/ring-change-liveness.md): current
- [Ring changes without a master](decisions/ring-changes.md): current
- [A client that never fetched the new ring](decisions/ring-refresh.md): current
- [Token allocation](decisions/ring.md): current
- [The router: one state for each peer, and one function for the route](decisions/router.md): current
- [The entry points, native paths and wrong clocks in the random seeds](decisions/seed-coverage.md): current
- [A node with an incomplete table asks its seeds over TCP](decisions/seed-exchange-over-tcp.md): current
- [Admission by packets and handshakes](decisions/send-interval.md): current
- [Counts and events of silent meters](decisions/silent-counts.md): current
- [Load, slow nodes and availability in the simulator](decisions/simulated-load.md): current
- [The cluster simulator](decisions/simulator.md): current
- [Requests that failed while a link opened](decisions/simultaneous-connect.md): current
- [Slot maps for Redis cluster clients](decisions/slot-maps.md): current
- [Leaving a slow home](decisions/slow-homes.md): current
- [Finding a node that is neither dead nor busy](decisions/slow-state.md): current
- [The cold start of many small nodes](decisions/small-nodes-cold-start.md): current
- [Large requests in the small profile](decisions/small-profile-requests.md): current
- [Cleaning without bursts](decisions/storage-cleaning.md): current
- [Storage engine: a table in memory over a recycled log](decisions/storage-engine.md): current
- [The commit log](decisions/storage-log.md): current
- [Scrubbing the log, and late moves](decisions/storage-scrub.md): current
- [Keys under one hash tag (D5)](decisions/storage-sub-tables.md): current
- [The record table](decisions/storage-table.md): current
- [A node refuses to start with a stored seal](decisions/stored-seals.md): current
- [Growth of the table, and replay on several cores](decisions/table-growth-and-replay.md): superseded by replay-pipeline
- [The test suite runs in phases, each with its own JVM count](decisions/test-suite-phases.md): current
- [One, two or four tokens per node](decisions/token-count.md): current
- [The test of the rolling upgrade](decisions/upgrade-test.md): current
- [A saturated sender forwards briefly at first](decisions/uplink-limit.md): current
- [Protocol 4 keeps release 0.2.0 out](decisions/version-fence.md): current
- [Versions in RESP and HTTP](decisions/versions-in-gateways.md): current
- [The writer names the generation](decisions/versions.md): current
- [Warm starts](decisions/warm-start.md): current
- [Pulls fetch what has changed since a watermark](decisions/watermarks.md): current
- [The speed of import, verify and a count with no match](decisions/whole-table-speed.md): current
- [Observers as witnesses](decisions/witnesses.md): current
- [Overlapping writes without a second commit](decisions/write-order.md): current
- [The writer's time of a reading](decisions/writer-time.md): current

## measurements

- [What the correctness fixes cost on the hot path](measurements/cost-of-fixes.md): current
- [What the first fixes after 0.4.0 cost](measurements/cost-of-the-first-fixes-after-0.4.0.md): current
- [Times and costs of failure detection](measurements/failure-detection.md): current
- [Load, checking and faults on real processes](measurements/fault-tests.md): current
- [Earlier figures of large clusters](measurements/fleet-earlier-figures.md): superseded by fleet
- [The fleet: 300 machines, 1,000 nodes, one billion records](measurements/fleet.md): current
- [The fleets after 0.4.0](measurements/fleets-after-0.4.0.md): current
- [Flow control on real processes](measurements/flow-control-runs.md): current
- [Import before and after the fixes of its times](measurements/import-with-times.md): current
- [Independent check of release 0.4.0](measurements/independent-check-0.4.0.md): current
- [Independent check of the promises](measurements/independent-check.md): current
- [Checks of the installation and the dashboard](measurements/installation.md): current
- [Netty's epoll against io_uring](measurements/io-uring.md): current
- [The testers' scripts against the fixes](measurements/known-bug-scripts.md): current
- [Low load, RESP and HTTP against release 0.3.0](measurements/low-load-and-gateways-after-the-redesign.md): current
- [The direct path on one machine](measurements/one-machine.md): current
- [Overload and new clients after the router's redesign](measurements/overload-after-the-router.md): current
- [Overload on real processes, as of release 0.3.0](measurements/overload.md): current
- [Paced against immediate commits and flushes](measurements/pacing.md): current
- [Valkey and Cassandra on the standard run](measurements/peers.md): current
- [Power cuts and aligned bursts on 30 machines](measurements/power-cut-runs.md): current
- [The goals of recovery, dashboards and the mirror at release 0.4.0](measurements/recovery-and-dashboard-goals.md): current
- [The regression tests on the faulty commits](measurements/regression-tests.md): current
- [Performance of the interfaces, in release 0.2.0](measurements/release-0.2.0-interfaces-performance.md): current
- [Lumen, Valkey Cluster and Cassandra, in release 0.2.0](measurements/release-0.2.0-peers.md): current
- [Performance on one machine, in release 0.2.0](measurements/release-0.2.0-performance.md): current
- [Scale, in release 0.2.0](measurements/release-0.2.0-scale.md): current
- [Upgrade, demo and two-core checks of release 0.4.0](measurements/release-0.4.0-checks.md): current
- [Release 0.4.0 on the two fleets](measurements/release-0.4.0-fleets.md): current
- [Release 0.4.0 on one machine](measurements/release-0.4.0-one-machine.md): current
- [Three saturated nodes with 4 CPUs each](measurements/saturated-nodes-with-four-cpus.md): current
- [Seeds before release 0.4.0](measurements/seeds-of-0.4.0.md): current
- [CPU per write](measurements/speed.md): current
- [The standard run and 1,000 nodes after the redesign](measurements/standard-run-after-the-redesign.md): current
- [A large log and a large table](measurements/storage-large-log.md): current
- [A commit every millisecond](measurements/storage-small-commits.md): current
- [Independent testers of 0.4.0 and of its first fixes](measurements/testers-after-0.4.0.md): current
- [Testers of the parallel node, the cut-offs and the feed](measurements/testers-of-the-parallel-node.md): current
- [Aligned against random tokens on 90 processes](measurements/tokens-on-processes.md): current
- [Generations and the audit log against release 0.3.0](measurements/versions-against-0.3.0.md): current
- [Where the time goes, on separate machines](measurements/where-the-time-goes.md): current

## bugs/backup

- [After a cancelled reset, an import dropped the key's higher row](bugs/backup/cancelled-reset-drops-imported-row.md): superseded by import-of-versions
- [An import dropped a higher row whose reset time was in the future](bugs/backup/clamped-reset-time-drops-row.md): superseded by import-of-versions
- [With a column option, an import ignored `lumen_received_at`](bugs/backup/column-options-drop-receive-time.md): fixed
- [Concatenated exports erased the live readings of keys that were reset twice](bugs/backup/concatenated-exports-erase-live-reading.md): superseded by import-of-versions
- [A truncated export was accepted beside a spreadsheet export](bugs/backup/concatenated-exports.md): fixed
- [Concatenated files were imported under other keys](bugs/backup/concatenated-files-change-keys.md): fixed
- [After a conflict, an old meter's row replaced the stored version](bugs/backup/conflict-admits-old-meter-row.md): superseded by import-of-versions
- [An import merged distinct meters into one key](bugs/backup/csv-merged-keys.md): fixed
- [An import stored keys with a leading space or byte order mark](bugs/backup/csv-prefix-changes-key.md): fixed
- [`export --directory` hid the damage of a log after one start of its node](bugs/backup/directory-export-hides-damage.md): fixed
- [An import erased a reading if both clusters had been reset for one meter](bugs/backup/duplicate-reset-erases-reading.md): fixed
- [An export ran out of memory with a small heap](bugs/backup/export-exhausts-small-heap.md): fixed
- [An export of escaped text ran out of memory with a small heap](bugs/backup/export-of-escaped-text-exhausts-heap.md): fixed
- [`export --keys` exhausted the heap with large values](bugs/backup/export-of-listed-keys-exhausts-heap.md): fixed
- [Exports of commit 8fcc7be were refused](bugs/backup/export-without-receive-times-refused.md): fixed
- [An export wrote rows that made the import reject it](bugs/backup/export-writes-absent-row.md): fixed
- [A failback dropped the higher row of a key that 0.2.0 had reset](bugs/backup/failback-drops-row-of-legacy-reset.md): superseded by import-of-versions
- [A failback undid a reset](bugs/backup/failback-undoes-reset.md): superseded by import-of-versions
- [One generation from a wrong clock made every backup unrestorable](bugs/backup/future-generation-makes-backup-unrestorable.md): fixed
- [An imported time in the future blocked its key](bugs/backup/future-time-blocks-key.md): fixed
- [An import cancelled its own resets](bugs/backup/import-cancels-own-reset.md): superseded by import-of-versions
- [An import silently dropped the deletion of a new meter's reading](bugs/backup/import-drops-deletion.md): superseded by import-of-versions
- [An import dropped a reset key's row after a late lower sequence](bugs/backup/import-drops-higher-row.md): superseded by import-of-versions
- [An import erased readings that were saved while it ran](bugs/backup/import-erases-concurrent-writes.md): superseded by import-of-versions
- [Four inputs that an import misread or rejected](bugs/backup/import-misreads-rows.md): fixed
- [An import with the read token reported UNAVAILABLE](bugs/backup/import-read-role-unavailable.md): fixed
- [An import repeated a reset that preceded the stored reading](bugs/backup/import-repeats-earlier-reset.md): superseded by import-of-versions
- [An import did not retry its role lookup](bugs/backup/import-role-not-retried.md): superseded by import-of-versions
- [An import took a concurrent reset for its own](bugs/backup/import-undoes-concurrent-reset.md): superseded by import-of-versions
- [An old export undid a reset whose key had no reading yet](bugs/backup/import-undoes-later-reset.md): superseded by import-of-versions
- [An imported tombstone erased the new meter's reading](bugs/backup/imported-tombstone-undoes-reset.md): superseded by import-of-versions
- [A failback from a lagging standby undid a reset](bugs/backup/lagging-standby-undoes-reset.md): fixed
- [An import does not store a higher row of a cluster without the reset](bugs/backup/late-reading-supersedes-row.md): superseded by import-of-versions
- [The newest export's row was superseded by its generation alone](bugs/backup/newest-export-is-superseded.md): superseded by import-of-versions
- [A JSON Lines export of 0.4.0 with one future generation restored nothing](bugs/backup/old-jsonl-export-is-rejected.md): fixed
- [Two provisional reset times pass for the same reset](bugs/backup/provisional-times-match.md): superseded by import-of-versions
- [A file that ended in a repeated hour kept an older reading](bugs/backup/repeated-hour-keeps-older-reading.md): fixed
- [The restore of 100,000 reset keys failed on an idle cluster](bugs/backup/restore-of-reset-keys-fails.md): superseded by import-of-versions
- [An import repeated an old reset over a newer reading](bugs/backup/restore-replaces-newer-reading.md): superseded by import-of-versions
- [`export --keys` accepted rounded keys, and exported nothing](bugs/backup/rounded-key-list-exports-nothing.md): fixed
- [An export failed over a link of 10 Mbit/s](bugs/backup/slow-link-fails-export.md): fixed
- [An import failed over a link of 10 Mbit/s](bugs/backup/slow-link-fails-import.md): fixed
- [A sorted JSON Lines export that was cut at a line end imported with exit code 0](bugs/backup/sorted-json-export-hides-truncation.md): fixed
- [An import dropped new rows of reset keys in or after a spreadsheet export](bugs/backup/spreadsheet-rows-dropped-for-reset-keys.md): superseded by import-of-versions
- [A standby that lags past the import of a reset undoes it in a failback](bugs/backup/standby-lags-past-import.md): fixed
- [An import stored shifted cells if a row's last column was empty](bugs/backup/surplus-cell-misread.md): fixed
- [A row of an unconverted directory silently won in a concatenated file](bugs/backup/suspect-row-wins-in-concatenated-file.md): fixed
- [A backfill with `--time-format` replaced the current reading, and blocked its meter](bugs/backup/time-format-backfill-blocks-meter.md): fixed
- [`--time-format` blocked a meter whose counter has 13 digits](bugs/backup/time-format-blocks-13-digit-counter.md): fixed
- [An export without its receive times undid a reset](bugs/backup/trimmed-export-undoes-reset.md): superseded by import-of-versions
- [Two exports replace the reading of a meter that is live in a new cluster](bugs/backup/two-exports-block-live-meter.md): superseded by import-of-versions
- [Exports from before and after a reset left the old meter's reading](bugs/backup/two-exports-undo-reset.md): superseded by import-of-versions
- [An import guessed the offset of a zone abbreviation](bugs/backup/zone-abbreviation.md): fixed

## bugs/check-stop

- [`check-stop` approved the stop of a node that stalled during the check](bugs/check-stop/check-stop-approves-stalled-node.md): fixed
- [With more than three nodes, two refusals of check-stop name each other](bugs/check-stop/check-stop-circular-remedy.md): fixed
- [check-stop approved a stop although each full home lacked other keys](bugs/check-stop/check-stop-equal-full-homes.md): fixed
- [check-stop approved a stop although the remaining homes could not reach each other](bugs/check-stop/check-stop-ignores-broken-link.md): fixed
- [check-stop approved a stop although the remaining homes had expired certificates](bugs/check-stop/check-stop-ignores-expired-certificates.md): fixed
- [check-stop approved a stop although a full home lacked saved keys](bugs/check-stop/check-stop-ignores-full-home.md): superseded by check-stop-pulls
- [check-stop approved a stop although a full home held smaller, older values](bugs/check-stop/check-stop-ignores-larger-values.md): superseded by check-stop-pulls
- [check-stop approved a stop although a remaining home needed 4 s for each fsync](bugs/check-stop/check-stop-ignores-slow-disk.md): fixed
- [`check-stop` approved an outage through a seed that had missed a join](bugs/check-stop/check-stop-uses-outdated-ring.md): fixed
- [During an upgrade, check-stop missed a broken link between two 0.2.0 nodes](bugs/check-stop/mixed-check-stop-ignores-broken-link.md): superseded by version-fence

## bugs/cli

- [An empty data-directory selected the working directory](bugs/cli/empty-data-directory-setting.md): fixed
- [Two errors do not name their cause](bugs/cli/errors-omit-their-cause.md): fixed
- [An argument that is not UTF-8 named another key](bugs/cli/non-utf8-argument.md): fixed
- [A setting with `${x}` was silently changed](bugs/cli/setting-expands-variables.md): fixed
- [Commands exited 0 with incomplete output](bugs/cli/silent-output-error.md): fixed
- [A stop during the warm-up left its directory for good](bugs/cli/stop-leaves-warm-up-directory.md): fixed
- [A switch that was given twice was off](bugs/cli/switch-inverts-setting.md): fixed
- [A mirror named one conflict of many, and `watch` could omit a recovery](bugs/cli/warnings-hide-conflicts-and-recovery.md): fixed
- [`watch --cursor-file` skipped the lines that a failed consumer left in the pipe](bugs/cli/watch-cursor-passes-unread-lines.md): fixed

## bugs/client

- [A client gets `UNAVAILABLE` for seconds after a power cut of all nodes](bugs/client/client-unavailable-after-power-cut.md): fixed
- [One put during a large Java batch exhausted the heap](bugs/client/concurrent-put-fails-large-batch.md): fixed
- [`connect` failed if its first seed was silent](bugs/client/connect-first-seed-down.md): fixed
- [`connect` never succeeded at a round trip of 600 ms](bugs/client/connect-high-latency.md): fixed
- [A client hung for good after a short lack of heap](bugs/client/dead-io-thread-not-replaced.md): fixed
- [A failed RecordList.add left a record behind](bugs/client/failed-add-writes-other-key.md): fixed
- [A large forbidden batch returned outcomes that ask for a retry](bugs/client/forbidden-batch-looks-retryable.md): fixed
- [`putAll` does not name the record that is too far ahead](bugs/client/future-record-error-lacks-index.md): fixed
- [A Java client's concurrent writes overtook each other](bugs/client/java-calls-overtake-each-other.md): fixed
- [A large Java batch that repeats a key overtook an earlier call](bugs/client/large-batch-overtakes-earlier-call.md): fixed
- [With a linger of 250 ms, a large read fails on an idle cluster](bugs/client/linger-times-out-large-read.md): fixed
- [A null argument failed all callers of a client](bugs/client/null-argument-fails-other-calls.md): fixed
- [`countSilent` and `pollChanges` ignore `withTimeout`](bugs/client/queries-ignore-client-timeout.md): fixed
- [A write with a read token returned retryable outcomes under load](bugs/client/read-token-times-out-under-load.md): fixed
- [A split batch could throw "nothing was sent" after parts were saved](bugs/client/refused-part-hides-saved-parts.md): fixed
- [The silent list omitted two kinds of key](bugs/client/silent-list-omits-keys.md): fixed
- [A silent scan that went on after a failure omitted keys](bugs/client/silent-retry-skips-keys.md): fixed
- [A silent listing exceeded its client's backpressure limit](bugs/client/silent-scan-overloads-own-client.md): fixed
- [A String key with an unpaired surrogate named another key](bugs/client/surrogate-key-names-other-meter.md): fixed
- [A very long maxBlock threw under load](bugs/client/unbounded-max-block-throws.md): fixed
- [On a long round trip, one outage stopped a watch for 45 s](bugs/client/watch-misses-outage-on-long-round-trip.md): fixed

## bugs/core

- [The parallel replay enlarged the table, so a restart made nodes full](bugs/core/parallel-replay-fills-table.md): fixed

## bugs/cutoffs

- [Seconds of a wrong time on all nodes cancelled the daily cut-offs until that time](bugs/cutoffs/all-clocks-ahead-cancel-later-cutoffs.md): fixed
- [`check-stop` approved a stop that blocked a closing; later cut-offs failed, and earlier ones were dropped unread](bugs/cutoffs/blocked-closing-fails-later-cutoffs.md): fixed
- [The cut-off checker excused more than the manual](bugs/cutoffs/checker-was-wider-than-the-manual.md): fixed
- [Closed cut-offs can take the memory of new keys](bugs/cutoffs/closed-cutoffs-take-memory-of-new-keys.md): open
- [A closing waited for a home without naming it](bugs/cutoffs/closing-names-no-awaited-home.md): fixed
- [The closing trusted a restarted home before it had the others' answers](bugs/cutoffs/closing-trusted-a-restarted-home.md): fixed
- [A home without memory for a closed cut-off blocked `check-stop`, and nothing named the cause](bugs/cutoffs/copy-without-memory-names-no-cause.md): fixed
- [A home whose clock was ahead at a listing abstained for good, so one lost disk failed the cut-off](bugs/cutoffs/corrected-clock-keeps-abstention.md): fixed
- [The daily schedule dropped a cut-off that `cutoff create` had confirmed](bugs/cutoffs/created-cutoff-is-rotated-away.md): fixed
- [With a round trip of 60 ms, a cut-off made a restart 13 times and a disk replacement 9 times as long](bugs/cutoffs/cutoff-copies-ignore-round-trip.md): fixed
- [One valid batch exhausted the heap of nodes with open cut-offs](bugs/cutoffs/displaced-values-exhaust-heap.md): fixed
- [A failed daily cut-off displaced the last closed one](bugs/cutoffs/failed-cutoff-displaces-closed-one.md): fixed
- [`cutoff schedule` through a fast clock skipped daily cut-offs](bugs/cutoffs/fast-seed-clock-suspends-schedule.md): fixed
- [`recover` without a majority failed every partition of an open cut-off](bugs/cutoffs/forced-recovery-fails-open-cutoff.md): fixed
- [An accepted single cut-off failed every daily cut-off before it](bugs/cutoffs/future-cutoff-fails-daily-cutoffs.md): fixed
- [An imported reading from after a cut-off's time entered that cut-off](bugs/cutoffs/import-bills-later-reading.md): fixed
- [An import skipped the column `time`, so late readings missed the cut-off](bugs/cutoffs/import-skips-time-column.md): fixed
- [Late readings imported with `--time-format` missed the open cut-off](bugs/cutoffs/imported-backfill-missed-the-cutoff.md): fixed
- [After an indirect pull, a rolled-back home closes a cut-off without saved readings](bugs/cutoffs/indirect-pull-omits-cutoff-readings.md): fixed
- [A write was acknowledged as `SUPERSEDED`, but no quorum had taken it for the cut-off](bugs/cutoffs/inferred-outcome-missed-the-cutoff.md): fixed
- [`export --keys` matched no key of some saved spreadsheets](bugs/cutoffs/key-files-from-spreadsheets.md): fixed
- [The Java client did not split a large read of a cut-off](bugs/cutoffs/large-read-was-not-split.md): fixed
- [A ring change or an outage in the hour before a daily cut-off lost it](bugs/cutoffs/late-listing-lost-the-daily-cutoff.md): fixed
- [The documented repair of moved directories erased their cut-offs](bugs/cutoffs/late-move-erases-cutoffs.md): fixed
- [A late value could replace the saved one in a cut-off after a crash](bugs/cutoffs/late-value-survived-a-crash.md): fixed
- [An accepted schedule with a long closing delay failed the next day's cut-off](bugs/cutoffs/long-closing-delay-fails-next-cutoff.md): fixed
- [A cut-off kept the losing value of a version](bugs/cutoffs/losing-value-entered-the-cutoff.md): fixed
- [A clock step on most nodes closed a future cut-off within seconds](bugs/cutoffs/majority-clock-step-closes-at-once.md): fixed
- [One meter with two values failed a cut-off, or was billed the rejected value](bugs/cutoffs/one-conflict-fails-cutoff.md): fixed
- [A cut-off billed a value that got `CONFLICT`, once the only rejecting home was gone](bugs/cutoffs/one-rejection-lets-a-cutoff-bill-the-loser.md): fixed
- [One node that was short of memory failed the daily cut-off](bugs/cutoffs/one-short-home-failed-the-daily-cutoff.md): fixed
- [An outage across the hour before a daily cut-off failed it](bugs/cutoffs/outage-before-midnight-fails-cutoff.md): fixed
- [An outage across the close time closed the cut-off before writers had delivered their backlog](bugs/cutoffs/outage-closes-cutoff-before-backlog.md): fixed
- [The export of a partial cut-off replaced a complete file](bugs/cutoffs/partial-export-replaces-complete-file.md): fixed
- [After a pause of a saturated node, a cut-off had readings from after its time](bugs/cutoffs/paused-phase-backdates-readings.md): fixed
- [After an outage across two daily cut-offs, the postponed closing failed for memory](bugs/cutoffs/postponed-closings-exceed-memory.md): fixed
- [A rack without TCP made the cluster lose its daily cut-off](bugs/cutoffs/rack-without-tcp-loses-cutoff.md): fixed
- [Raising `--close-after` after an outage dropped the overdue cut-offs at once](bugs/cutoffs/raised-close-after-drops-overdue.md): fixed
- [One damaged byte on each home erased every closed cut-off](bugs/cutoffs/recover-discards-closed-cutoffs.md): fixed
- [`recover` ignored the closed cut-offs of three kinds of directory](bugs/cutoffs/recover-omits-returning-results.md): open
- [A node that refreshes an open cut-off reports that it does not vote](bugs/cutoffs/refreshing-node-reports-no-vote.md): fixed
- [A value that got `CONFLICT` entered a cut-off as a late reading](bugs/cutoffs/rejected-value-arrives-late.md): fixed
- [A removal made an accepted cut-off fail](bugs/cutoffs/removal-fails-open-cutoff.md): fixed
- [A removal left too little memory for the cut-offs](bugs/cutoffs/removal-ignored-cutoffs.md): fixed
- [A late row in a repeated hour missed the open cut-off](bugs/cutoffs/repeated-hour-row-misses-cutoff.md): fixed
- [A change of the schedule could lose the day's cut-off](bugs/cutoffs/rescheduling-lost-the-daily-cutoff.md): fixed
- [A batch of deletes or smaller values failed an open cut-off](bugs/cutoffs/shrinking-writes-failed-a-cutoff.md): fixed
- [One slow clock let later deletes and resets remove readings from a cut-off](bugs/cutoffs/slow-home-backdates-deletes.md): fixed
- [On a slow link, a lost disk's replacement never copies the closed cut-offs](bugs/cutoffs/slow-link-blocks-replacement.md): fixed
- [One slow clock turned a partial failure into the loss of the whole cut-off](bugs/cutoffs/slow-proposer-fails-whole-cutoff.md): fixed
- [`cutoff schedule` through a reset clock blocked ring changes](bugs/cutoffs/slow-seed-clock-blocks-ring-changes.md): fixed
- [`cutoff schedule` through a slow clock erased closed cut-offs](bugs/cutoffs/slow-seed-clock-drops-closed-cutoffs.md): fixed
- [A cut-off broke a tie without the deciding vote](bugs/cutoffs/tie-lacked-the-deciding-vote.md): fixed
- [With column options, a column `time` in milliseconds was skipped silently](bugs/cutoffs/time-column-silently-skipped.md): fixed
- [`--time-format` billed an older reading of a meter that was swapped after the cut-off's time](bugs/cutoffs/time-format-bills-older-reading-after-swap.md): fixed
- [A recovery, or two full homes, failed every partition of a cut-off](bugs/cutoffs/two-homes-failed-every-partition.md): fixed
- [Two slow clocks among 12 nodes lost the daily cut-off](bugs/cutoffs/two-slow-proposers-lose-cutoff.md): fixed
- [After an upgrade, kept cut-offs above the heap quota block every disk replacement](bugs/cutoffs/upgraded-cutoffs-block-disk-replacement.md): fixed
- [No tool showed that a home lacked a closed cut-off](bugs/cutoffs/verify-ignores-closed-cutoff.md): open

## bugs/disk

- [With every documented limit reached at once, a node of 512 MiB exhausted its heap](bugs/disk/all-limits-together-exhaust-heap.md): fixed
- [A restart or a read made a full node exceed its cgroup for good](bugs/disk/catch-up-exceeds-cgroup.md): fixed
- [Accepted cut-offs exhausted the heap of small nodes](bugs/disk/kept-cutoffs-exhaust-heap.md): fixed
- [A cut-off's large commit stopped log cleaning on a full disk](bugs/disk/large-commit-blocks-full-disk.md): fixed
- [Segments of different sizes deadlocked log cleaning on a full disk](bugs/disk/mixed-segments-block-full-disk.md): fixed
- [Feed consumers exhausted the heap of a node whose disk stalled](bugs/disk/stalled-disk-feed-exhausts-heap.md): fixed

## bugs/erasure

- [A node whose join was aborted kept deleted values](bugs/erasure/aborted-joiner-keeps-deleted-value.md): fixed
- [A home that missed a tombstone kept the deleted value in its files](bugs/erasure/deleted-value-stays-on-absent-home.md): fixed
- [The erasure of a large node took more than 10 minutes](bugs/erasure/erasure-exceeds-ten-minutes.md): fixed
- [A full home missed the 10 minutes for its stored keys](bugs/erasure/full-home-fetches-refused-records.md): fixed
- [A full home and a waiting replacement kept deleted values](bugs/erasure/full-node-keeps-deleted-value.md): open
- [A join without any delete rewrites the logs](bugs/erasure/join-erasure-saturates-slow-disks.md): fixed
- [A former home that dropped a partition late kept a deleted value](bugs/erasure/late-drop-keeps-a-deleted-value.md): fixed
- [A home that missed a delete kept the value if one ring change moved both other homes](bugs/erasure/missed-delete-not-erased-after-removal.md): fixed
- [A waiting replacement, or a node restarted outside the ring, kept deleted values](bugs/erasure/outside-node-keeps-deleted-value.md): fixed
- [A delete that was answered `SUPERSEDED` erased nothing](bugs/erasure/superseded-delete-not-erased.md): fixed
- [One replica set without a quorum stopped a replacement's erasure in its other sets](bugs/erasure/waiting-replacement-skips-erasure.md): fixed

## bugs/failure-detection

- [A process that runs for 3 s a minute is never evicted](bugs/failure-detection/brief-wakeups-prevent-eviction.md): fixed
- [One congested path evicted a healthy node as `SLOW_DISK`](bugs/failure-detection/congested-path-evicts-healthy-node.md): fixed
- [A coordinator with a congested uplink made healthy homes SLOW](bugs/failure-detection/congested-sender-makes-peers-slow.md): fixed
- [Delayed probes of a coordinator hide a home's slow link](bugs/failure-detection/delayed-probes-hide-slow-home.md): fixed
- [Two groups stayed `DOWN` to each other after a partition](bugs/failure-detection/gossip-split-never-heals.md): fixed
- [Time without writes counted toward `SLOW`](bugs/failure-detection/idle-time-makes-node-slow.md): fixed
- [One sender's congested path evicts a healthy home that also stores large values](bugs/failure-detection/large-stored-values-cause-slow-verdict.md): fixed
- [A home that kept pausing for under 30 s stayed a home](bugs/failure-detection/long-pauses-hide-absent-home.md): fixed
- [An MTU black hole can take longer than 14 s to detect](bugs/failure-detection/mtu-black-hole-found-late.md): fixed
- [A node that reaches only its own rack is never evicted](bugs/failure-detection/node-cut-off-from-other-racks-stays.md): fixed
- [One broken link got a healthy node evicted](bugs/failure-detection/one-broken-link-evicts-node.md): fixed
- [Restarting another node restarts a dead node's eviction delay](bugs/failure-detection/other-restart-resets-eviction-delay.md): fixed
- [A long outage just after a short one made a node `SLOW`](bugs/failure-detection/outage-after-partition-makes-node-slow.md): fixed
- [A pause in each burst of writes made a node `SLOW`](bugs/failure-detection/pause-in-each-burst-makes-node-slow.md): fixed
- [A rack without UDP to the others reports no problem](bugs/failure-detection/rack-without-udp-stays-down.md): fixed
- [Recurring pauses made a node `SLOW`](bugs/failure-detection/recurring-pauses-evict-node.md): fixed
- [Short bursts made healthy nodes `SLOW`](bugs/failure-detection/short-bursts-make-node-slow.md): fixed
- [Short stalls hid a slow node](bugs/failure-detection/short-stalls-hide-slow-node.md): fixed
- [A client behind a slow link hid a slow node](bugs/failure-detection/slow-client-hides-slow-home.md): fixed
- [A node with a very slow link became SLOW late, or never](bugs/failure-detection/slow-link-is-not-slow.md): fixed
- [A starved home stopped being SLOW when it lost its vote](bugs/failure-detection/starved-home-recovers-without-its-vote.md): fixed

## bugs/feed

- [A backward clock step makes a stalled mirror's lag negative](bugs/feed/clock-step-hides-mirror-lag.md): fixed
- [Concurrent counts of different feeders hang](bugs/feed/concurrent-counts-never-finish.md): fixed
- [With large values on a slow link, the feed's pages arrive too late](bugs/feed/feed-collapses-with-large-values.md): fixed
- [A full second site gets no more overwrites or deletes](bugs/feed/full-target-freezes-mirror.md): fixed
- [The feed counted the list of a rolled-back run](bugs/feed/list-of-rolled-back-run.md): fixed
- [After a short stop, a mirror on a limited link never catches up](bugs/feed/mirror-collapses-on-limited-link.md): fixed
- [Two faults in the mirror's handling of refused keys](bugs/feed/mirror-loses-refused-keys-at-recovery.md): fixed
- [`MirrorRecoveryIT` raced with the first round of `watch`](bugs/feed/recovery-test-raced-with-first-round.md): fixed
- [After a retried write, silent counts varied, and meters returned without a reading](bugs/feed/retried-write-makes-silence-flap.md): fixed
- [Two sites keep different values of one version](bugs/feed/two-sites-keep-two-values.md): open
- [`watch` and `mirror` exhaust a small heap on large values](bugs/feed/watch-exhausts-heap.md): fixed

## bugs/gateways

- [Aborted HTTP batches exhausted the heap](bugs/gateways/aborted-batches-exhaust-heap.md): fixed
- [A RESP or HTTP request could wait for admission without limit](bugs/gateways/admission-wait-has-no-deadline.md): open
- [`:batchPut` ignored `Lumen-Generation`, `Lumen-Time` and a query](bugs/gateways/batch-put-ignores-generation-header.md): fixed
- [A cluster client could not start while two homes were busy](bugs/gateways/busy-homes-refuse-slot-map.md): fixed
- [Closed event streams count against the limit of 4 filters for 15 s](bugs/gateways/closed-streams-keep-filter-slots.md): fixed
- [Redis cluster clients counted and scanned each key once for each node](bugs/gateways/cluster-clients-multiply-counts.md): fixed
- [`DBSIZE` answered without a quorum](bugs/gateways/dbsize-without-quorum.md): fixed
- [A writer's own increasing sequences got `SUPERSEDED`](bugs/gateways/false-superseded-in-pipeline.md): fixed
- [With two full disks, scans failed through the only ready node](bugs/gateways/full-disks-fail-reads-on-ready-node.md): fixed
- [Healthy uploads starved at a full input quota](bugs/gateways/healthy-uploads-starve-at-input-quota.md): fixed
- [A raw `#` in an HTTP target changed another key](bugs/gateways/http-fragment-truncates-key.md): fixed
- [HTTP ignored a trailer, and a header with an underscore](bugs/gateways/http-ignores-trailers.md): fixed
- [HTTP applied a write whose precondition was false](bugs/gateways/http-precondition-ignored.md): fixed
- [An invalid delete shifted a pipeline's replies](bugs/gateways/invalid-delete-swaps-replies.md): fixed
- [Jedis pipelines and node-redis threw in a rolling restart](bugs/gateways/jedis-pipeline-fails-rolling-restart.md): open
- [The port of the slot maps serves fewer RESP clients than the RESP port](bugs/gateways/mapped-port-drops-resp-clients.md): open
- [Behind nginx, `:watchSilent` delivers no events](bugs/gateways/nginx-buffers-silence-events.md): fixed
- [A slot map of one node stranded a redis-py client](bugs/gateways/one-node-slot-map-strands-client.md): fixed
- [A RESP pipeline of 190 KB exhausted the heap](bugs/gateways/pipelined-read-exhausts-heap.md): fixed
- [A pipelined read returned a lower version than the read before it](bugs/gateways/pipelined-reads-go-backward.md): fixed
- [A resent delete erased a later reading](bugs/gateways/resent-pipeline-deletes-new-reading.md): fixed
- [A rounded RESP cursor skipped keys](bugs/gateways/scan-cursor-rounded-skips-keys.md): fixed
- [A scan waited for the scans of closed connections](bugs/gateways/scan-waits-for-closed-connections.md): fixed
- [SIGTERM dropped the requests of busy HTTP connections](bugs/gateways/shutdown-drops-http-requests.md): fixed
- [Slot maps keep naming a node that reaches no other home](bugs/gateways/slot-map-names-cut-off-node.md): fixed
- [A node whose clock was behind rejected correct times as invalid](bugs/gateways/slow-clock-gateway-rejects-readings.md): fixed
- [Uploads fill the input pool and block other batches](bugs/gateways/slow-uploads-block-batch.md): open
- [Slow uploads fill the input reserve](bugs/gateways/slow-uploads-fill-reserve.md): open
- [A slower viewer ended the viewers that kept up](bugs/gateways/slow-viewer-ends-fast-viewers.md): fixed
- [Slow viewers of silence events exhausted a node's heap](bugs/gateways/slow-viewers-crash-node.md): fixed
- [A client that did not read blocked write batches, and a lone slow reader was evicted](bugs/gateways/stalled-reader-blocks-writes.md): fixed
- [Three reports about stock cluster clients](bugs/gateways/stock-cluster-clients.md): open
- [The end of the warm-up could halt the node](bugs/gateways/stopped-loop-halts-node-after-warm-up.md): fixed
- [A burst of batches on many connections exhausts the heap](bugs/gateways/upload-burst-exhausts-heap.md): open
- [A reply that the node deferred got its client disconnected](bugs/gateways/withheld-reply-evicts-client.md): fixed
- [The write quota did not count HTTP's objects for each record](bugs/gateways/write-chains-exceed-quota.md): fixed

## bugs/history

- [Joins in two racks hide a saved value for good](bugs/history/concurrent-joins-replace-saved-value.md): fixed
- [`DBSIZE` was `UNAVAILABLE` when one node paused](bugs/history/dbsize-fails-with-a-quorum.md): fixed
- [`DBSIZE` omitted saved keys after a partition](bugs/history/dbsize-omits-saved-keys.md): fixed
- [A write with differing votes waited for a lagging third home](bugs/history/disputed-write-waits-for-lagging-home.md): fixed
- [A ring change beside a stopped home hides a saved value](bugs/history/join-beside-stopped-home-loses-saved-value.md): fixed
- [A recovery could mark a version that had no conflict](bugs/history/marker-on-a-higher-version.md): fixed
- [`STALE_GENERATION` and `SUPERSEDED` reported a version that one home held](bugs/history/outcome-of-one-home.md): fixed
- [A pipelined read returned a write that was `SUPERSEDED`](bugs/history/pipelined-read-returns-superseded-write.md): fixed
- [A pipelined read failed after a reset that had succeeded](bugs/history/read-after-superseded-reset-fails.md): fixed
- [A read returned the losing value of a version](bugs/history/read-returns-losing-value.md): fixed
- [Reads of a retried write return either receive time](bugs/history/retried-write-has-two-receive-times.md): open
- [A timed-out value replaced the `SAVED` one while a holder was `DOWN`](bugs/history/saved-value-replaced-while-home-is-down.md): fixed
- [A silent listing omitted a key because of a write that was never durable](bugs/history/silent-list-trusts-lost-write.md): fixed
- [A tie outlasts the return of an evicted home that held neither value](bugs/history/tie-outlasts-return-of-evicted-home.md): open
- [Two values of one version were both `SAVED`](bugs/history/two-values-both-saved.md): fixed

## bugs/kafka

- [After a cancelled reset, the sink dropped that key's backlog](bugs/kafka/cancelled-reset-drops-kafka-backlog.md): superseded by kafka-generations
- [A graceful broker restart replayed stored records](bugs/kafka/clean-election-replays-stored-records.md): superseded by kafka-leader-epochs
- [While each record was refused for a few seconds, the sink stored few of them](bugs/kafka/clock-skew-stops-sink.md): fixed
- [Compaction dropped newer readings and deletions](bugs/kafka/compaction-loses-readings.md): fixed
- [With group.protocol=consumer, a rebalance killed the task](bugs/kafka/consumer-protocol-rebalance-kills-task.md): fixed
- [A valid consumer setting failed every sink task](bugs/kafka/consumer-timeout-fails-task.md): fixed
- [A Kafka replay undid a reset](bugs/kafka/crash-replay-undoes-reset.md): superseded by kafka-generations
- [A deleted dead letter topic hung the task](bugs/kafka/deleted-dead-letter-topic-hangs-task.md): fixed
- [One record that waited for the clock kept other meters' readings in Kafka](bugs/kafka/early-record-withholds-others.md): fixed
- [With Kafka's default retentions, a stopped connector lost expired records silently](bugs/kafka/expired-offsets-hide-expired-records.md): fixed
- [The Kafka sink committed past expired records](bugs/kafka/expired-records.md): fixed
- [Records that failed in a transformation, or were only logged, were committed](bugs/kafka/failed-transformation-loses-records.md): fixed
- [With one fast meter, a task on a newly compacted topic never failed](bugs/kafka/fast-clock-hides-compaction.md): fixed
- [A dead letter that was written quickly killed the task](bugs/kafka/fast-dead-letter-fails-task.md): fixed
- [A partition without a leader paused the whole task](bugs/kafka/filtered-leaderless-partition-pauses-task.md): fixed
- [With full nodes, expired records paused the sink for good](bugs/kafka/full-nodes-hide-expired-records.md): fixed
- [With full nodes and `lumen.skip.expired`, each expiry rewound the sink to the log's start](bugs/kafka/full-nodes-loop-over-oldest-records.md): fixed
- [A dead letter with a future timestamp failed the task at every start](bugs/kafka/future-dead-letter-fails-task.md): fixed
- [With the header `Lumen-Generation`, a new meter's readings were superseded](bugs/kafka/header-case-drops-new-meter.md): fixed
- [A start without a leader commits an expired offset](bugs/kafka/leaderless-start-commits-expired-offset.md): fixed
- [On a LogAppendTime topic, a resent old reading replaced the newer one](bugs/kafka/log-append-time-reverts-reading.md): fixed
- [With the allowed `auto.offset.reset=none`, a new connector failed at every start](bugs/kafka/offset-reset-none-fails-new-connector.md): fixed
- [An election skips records if the committed offset has no leader epoch](bugs/kafka/offset-without-epoch-skips-records.md): fixed
- [A pause during an assignment killed the task](bugs/kafka/pause-during-rebalance.md): fixed
- [A pause during a revocation lost one poll of records](bugs/kafka/pause-during-revocation-loses-records.md): fixed
- [After a resume, the task stalled until the next commit](bugs/kafka/pause-resume-stalls-task.md): fixed
- [A restarted task missed a recreated cluster](bugs/kafka/recreated-cluster-not-noticed.md): fixed
- [A topic that was recreated with fewer partitions stalled the task](bugs/kafka/recreated-smaller-topic-stalls-task.md): fixed
- [The first records of a recreated topic were skipped](bugs/kafka/recreated-topic-skips-records.md): fixed
- [On full nodes, refused keys delayed the sink's overwrites without limit](bugs/kafka/refused-keys-throttle-overwrites.md): fixed
- [On full nodes, a few new meters stopped the sink for all meters](bugs/kafka/refused-new-keys-block-overwrites.md): fixed
- [The sink never read refused records again while writes were slow](bugs/kafka/refused-records-never-replayed.md): fixed
- [A replay from before a reset failed the sink task](bugs/kafka/replay-before-reset-fails-task.md): superseded by kafka-generations
- [A replay stored a rejected record, which blocked its meter](bugs/kafka/replay-stores-rejected-generation.md): fixed
- [On full nodes, one reset key stopped the sink's overwrites](bugs/kafka/reset-key-blocks-full-sink.md): fixed
- [On Connect 3, a converter's retriable error dropped records](bugs/kafka/retriable-converter-error-loses-records.md): fixed
- [After two unclean leader elections, the sink skips records](bugs/kafka/second-election-skips-records.md): fixed
- [The sink dropped a higher sequence of a reset key](bugs/kafka/sink-drops-newer-reading-of-reset-key.md): superseded by kafka-generations
- [The sink stored an ISO time of January 1970 as a date up to today](bugs/kafka/sink-multiplies-early-times.md): fixed
- [A slowly restarted task had no JMX bean](bugs/kafka/slow-restart-loses-metrics.md): fixed
- [After a slow commit, a stop moved an offset back, and every task failed as "expired"](bugs/kafka/stale-commit-fails-task.md): fixed
- [A stopping task committed another task's partition beyond unsaved records](bugs/kafka/stale-commit-skips-records.md): fixed
- [After a rebalance had moved a partition, a graceful stop committed nothing](bugs/kafka/stop-omits-final-commit.md): fixed
- [The sink failed at its first string key or value](bugs/kafka/string-converter-fails-task.md): fixed
- [On full nodes, overwrites that time out can stay in Kafka](bugs/kafka/timed-out-overwrites-wait-for-room.md): fixed
- [After a log truncation, a restarted sink skipped records](bugs/kafka/truncated-log-skips-records.md): fixed
- [A task that failed right after a log truncation committed unstored records](bugs/kafka/truncation-then-failure-skips-records.md): fixed
- [Consumer defaults of the worker lost records](bugs/kafka/unchecked-consumer-settings-lose-records.md): fixed
- [Records that expired after an unclean election were skipped silently](bugs/kafka/unclean-election-hides-expired-records.md): fixed
- [A connector that started during an outage committed past expired records](bugs/kafka/unconnected-task-misses-expiry.md): fixed
- [An unreachable leader blocked the task in every commit](bugs/kafka/unreachable-leader-throttles-task.md): fixed
- [An offset of 0.4.0 can fail the upgraded task with a false report of lost readings](bugs/kafka/upgrade-reports-aborted-as-lost.md): open

## bugs/manual

- [The remedy of an alert cancelled a daily cut-off, and no alert covered a missing one](bugs/manual/alert-remedy-cancels-daily-cutoff.md): fixed
- [Five errors of the manual](bugs/manual/resp-examples-fail-in-order.md): fixed
- [The sizing example raised an alert, and held no cut-off](bugs/manual/sizing-example-omits-cutoffs.md): fixed

## bugs/overload

- [The availability checker missed a record that grew only at its attempt](bugs/overload/availability-checker-misses-transient-growth.md): fixed
- [Cold processes with little CPU fail their first requests](bugs/overload/cold-cluster-fails-requests.md): open
- [A connection that died behind a proxy failed requests for 10 s](bugs/overload/dead-proxy-connections.md): fixed
- [Forwarding senders got a small part of the capacity of CPU-bound homes](bugs/overload/forwarding-senders-reduce-goodput.md): fixed
- [Held writes reduced goodput and passed their deadline](bugs/overload/held-writes-reduce-goodput.md): fixed
- [Forwarded writes failed on a healthy cluster at one-way delays of 300 ms and more](bugs/overload/high-latency-fails-forwarded-writes.md): fixed
- [An idle coordinator answers `TIMEOUT` long after the loss of a quorum](bugs/overload/idle-coordinator-late-timeout.md): fixed
- [A late write waits behind a larger value that two full homes refuse](bugs/overload/late-write-waits-behind-a-refused-value.md): fixed
- [200 new clients got under 10% of the goodput of CPU-bound nodes](bugs/overload/many-clients-cpu-bound-nodes.md): open
- [700 clients that started at once in one JVM kept failing](bugs/overload/new-clients-collapse.md): open
- [One of 200 senders doubled its share of a saturated disk](bugs/overload/one-sender-doubles-its-share.md): fixed
- [Duplicates of a refused write are answered late](bugs/overload/refused-duplicates-wait-for-deadline.md): fixed
- [A burst with many readings for each key gets needless errors](bugs/overload/repeated-keys-overload-burst.md): fixed
- [RESP batches at any node collapse on 300 one-core machines](bugs/overload/resp-batches-on-300-nodes.md): open
- [RESP failed requests at every cold start](bugs/overload/resp-cold-start-fails-requests.md): fixed
- [Read reservations limited a gateway to 1,100 keys in flight](bugs/overload/resp-read-reservation-collapse.md): fixed
- [A sender stayed with a slow coordinator, and refused writes that had two healthy homes](bugs/overload/slow-coordinator-keeps-traffic.md): fixed
- [Beside a dead home, goodput is 70% of a slow disk's capacity](bugs/overload/slow-disk-beside-dead-home-loses-goodput.md): open
- [A slow rack uplink failed requests whose keys have two healthy homes](bugs/overload/slow-rack-uplink-fails-requests.md): fixed
- [A slow relay was replaced only after 4 s, and writes failed](bugs/overload/slow-relay-is-replaced-late.md): fixed
- [One slow replica set blocked a client's writes to the others](bugs/overload/slow-set-blocks-producer.md): open
- [Bursts of errors that were never traced](bugs/overload/untraced-error-bursts.md): current
- [A client with a credit below two frames got a smaller share](bugs/overload/unused-credit-reduces-client-share.md): fixed

## bugs/recovery

- [Abandoned nodes served, and recovered nodes called themselves abandoned](bugs/recovery/abandoned-ring-still-serves.md): fixed
- [An abort dropped a copy that a recovery needed](bugs/recovery/abort-drops-partial-copy.md): fixed
- [`abort-change` of a recovery exited with 1, and the next `recover` reported that abort](bugs/recovery/abort-of-recovery-fails.md): fixed
- [An evicted node refuses to start after an aborted recovery and a replacement](bugs/recovery/aborted-recovery-blocks-evicted-node.md): fixed
- [An aborted replacement of a recovery's survivor replaced later writes](bugs/recovery/aborted-replacement-rejoins-after-recovery.md): fixed
- [The simulator expected a directory with an abandoned ring to exit or vote](bugs/recovery/checker-expects-abandoned-directory-to-rejoin.md): fixed
- [An outdated copy kept the partitions that its origin had dropped and regained](bugs/recovery/copy-keeps-regained-partitions.md): fixed
- [A copy of a directory that had stored its own replacement keeps its records](bugs/recovery/copy-of-resumed-directory-keeps-records.md): fixed
- [A given-up directory without a readable ring replaced later writes](bugs/recovery/damaged-given-up-disk-rejoins.md): fixed
- [A reading returned after a delete without a version, following a recovery](bugs/recovery/delete-misses-lost-reading.md): fixed
- [The proposal of a failed `recover` gave up two homes in a later outage](bugs/recovery/failed-recover-runs-in-later-outage.md): fixed
- [A dead member blocked a forced recovery](bugs/recovery/forced-recovery-blocked-by-dead-member.md): fixed
- [A disk that a recovery of release 0.2.0 had given up rejoined after the upgrade](bugs/recovery/given-up-disk-rejoins-after-upgrade.md): fixed
- [Half of the members serves its old ring after `recover`](bugs/recovery/half-of-members-serves-after-recover.md): fixed
- [Returning machines that reached only each other served their old ring](bugs/recovery/isolated-minority-serves-old-ring.md): fixed
- [Machines that a recovery had given up served their old ring behind a TCP block](bugs/recovery/minority-with-gossip-serves-old-ring.md): fixed
- [A replacement that ran 0.2.0 stalled a recovery](bugs/recovery/old-replacement-stalls-recovery.md): superseded by version-fence
- [`recover` waited for a member that it did not name](bugs/recovery/recover-blocked-by-hung-member.md): fixed
- [`recover` waited for a member that runs 0.2.0](bugs/recovery/recover-blocked-by-old-member.md): superseded by version-fence
- [`recover` never ended while a node without enough memory waited to join](bugs/recovery/recover-blocked-by-small-joiner.md): fixed
- [`recover` discarded records that had a surviving copy](bugs/recovery/recover-discards-surviving-records.md): fixed
- [`recover` ended while the rest of a cut-off majority held its leases](bugs/recovery/recover-ends-before-minority-lease.md): fixed
- [`recover` gave up a home that was live when the command began](bugs/recovery/recover-gives-up-home-that-was-live.md): fixed
- [A running `recover` gave up the last intact home when it rebooted](bugs/recovery/recover-gives-up-rebooting-survivor.md): fixed
- [`recover` reported success without a quorum, and failure during its copy](bugs/recovery/recover-reports-false-success.md): fixed
- [`recover` through a 0.2.0 seed exited with 0 without a recovery](bugs/recovery/recover-through-old-seed-succeeds.md): superseded by version-fence
- [`recover` waited forever for the lease of a node with an abandoned ring](bugs/recovery/recover-waits-forever-for-abandoned-node.md): fixed
- [A recovery became final although a running node held records that it had not merged](bugs/recovery/recovery-ends-beside-returned-records.md): fixed
- [A recovery ignored a copied home if an empty replacement had its name](bugs/recovery/recovery-ignores-copy-beside-replacement.md): fixed
- [A recovery discarded the records of lost homes that had returned](bugs/recovery/recovery-ignores-returned-home.md): fixed
- [A returning directory can vote before it has written its records back](bugs/recovery/rejoin-precedes-write-back.md): fixed
- [A replaced directory discards the last copy of its records](bugs/recovery/replaced-directory-drops-last-copy.md): fixed
- [A replaced directory rejoined with its records at its successor's address](bugs/recovery/replaced-directory-rejoins.md): fixed
- [A restart restored a dropped partition, and undid writes after a recovery](bugs/recovery/restart-restores-dropped-partition.md): fixed
- [Frozen homes served their old ring after a recovery](bugs/recovery/resumed-homes-serve-after-recover.md): fixed
- [A disk that missed a recovery replaced later writes](bugs/recovery/returning-disk-undoes-later-writes.md): fixed
- [A returning majority voted on its conflicting ring until a forced recovery was final](bugs/recovery/returning-majority-votes-during-recovery.md): fixed
- [After a rollback, the next upgrade replayed an old drop](bugs/recovery/reupgrade-replays-old-drop.md): superseded by version-fence
- [A copy of a skipped member rejoins after its eviction with the records of other homes](bugs/recovery/skipped-copy-rejoins-after-eviction.md): fixed
- [A member that is skipped after it adopted a recovery keeps the records of other homes](bugs/recovery/skipped-member-adopted-recovery.md): fixed
- [A skipped member dropped the last copy of a partition that was not recovered](bugs/recovery/skipped-member-drops-last-copy.md): fixed
- [A member that a recovery had skipped replayed its unlogged drop](bugs/recovery/skipped-member-undoes-drop.md): superseded by returning-directories
- [A copy of a skipped member keeps the records of other homes](bugs/recovery/skipped-member-with-new-disk-id.md): fixed
- [A dead member blocked a recovery that had a Paxos quorum](bugs/recovery/unforced-recovery-blocked-by-dead-member.md): fixed
- [Below feature level 3, a restart undid a drop and erased writes after a recovery](bugs/recovery/unlogged-drop-erases-later-write.md): superseded by returning-directories
- [An upgrade reloads the superseded records of a member that returned on 0.2.0](bugs/recovery/upgrade-reloads-superseded-records.md): fixed
- [A directory that was replaced under 0.1.0 displaced its successor](bugs/recovery/upgrade-revives-replaced-directory.md): fixed

## bugs/replication

- [A catch-up never ended on a link below its minimum rate](bugs/replication/catch-up-never-ends-on-a-slow-link.md): fixed
- [A write that got CONFLICT during a join replaced the saved value](bugs/replication/conflict-applied-during-join.md): superseded by majority-value
- [After a partition, a write that got CONFLICT replaced the saved value](bugs/replication/conflict-replaces-saved-value.md): superseded by majority-value
- [A write that waited for feature level 4 was overtaken by later ones](bugs/replication/deferred-write-is-overtaken-at-level-4.md): fixed
- [A duplicate during a join renewed the receive time](bugs/replication/duplicate-renews-receive-time.md): fixed
- [An empty interval stopped a catch-up](bugs/replication/empty-interval-stops-catch-up.md): fixed
- [Keys with equal hashes kept a node from catching up](bugs/replication/equal-hash-keys-block-catch-up.md): fixed
- [Keys with equal hashes were not copied, and were lost with one disk](bugs/replication/equal-hash-keys-lost.md): fixed
- [Two values with one hash counted as one version](bugs/replication/equal-value-hashes.md): fixed
- [A node that was paused half of the time did not converge in 10 minutes](bugs/replication/frequent-pauses-delay-repair.md): fixed
- [A node that had missed more than its disk holds never voted](bugs/replication/full-disk-blocks-catch-up.md): fixed
- [Beside a dead home, a full disk failed reads while every partition counted as available](bugs/replication/full-home-fails-export.md): open
- [A write was `SAVED` after a higher sequence had been acknowledged](bugs/replication/hedge-hides-higher-sequence.md): fixed
- [A sender that was not connected to a healthy home dropped its copy](bugs/replication/idle-sender-drops-third-copy.md): fixed
- [With two full homes, a larger value was stored on the third](bugs/replication/larger-value-two-full-homes.md): fixed
- [A pause and a disk replacement renewed the receive time](bugs/replication/late-copy-renews-receive-time.md): fixed
- [With a round trip above 40 ms, catch-ups and copies ran at their minimum rate](bugs/replication/long-round-trip-slows-copies.md): fixed
- [A lower write got `SAVED` after a higher one got `SUPERSEDED`](bugs/replication/lower-write-saved-after-superseded.md): fixed
- [During an upgrade, homes with two values of one sequence do not converge](bugs/replication/mixed-conflict-never-converges.md): superseded by majority-value
- [During an upgrade, a conflict in a ring change replaced the saved value](bugs/replication/old-coordinator-conflict-during-copy.md): superseded by majority-value
- [A tester's five reads of a losing value](bugs/replication/reads-of-a-losing-value.md): current
- [A rejoining node's rejected value replaced the one on all three homes](bugs/replication/rejoin-replaces-saved-value.md): superseded by majority-value
- [Repair of large values stayed at 57 KB/s](bugs/replication/repair-exceeds-ten-minutes.md): fixed
- [Recurring events kept repair from converging](bugs/replication/repair-starves-under-short-pauses.md): fixed
- [A timed-out value replaces the `SAVED` one while a holder is `DOWN`](bugs/replication/saved-value-replaced-while-home-is-down.md): superseded by its fix
- [A catch-up with slow steps took more than 10 minutes](bugs/replication/slow-catch-up-exceeds-ten-minutes.md): fixed
- [A restarted home caught up from a slow home beside a healthy one](bugs/replication/slow-first-source-delays-catch-up.md): fixed
- [Repair of large overwrites took over 10 minutes on a long round trip](bugs/replication/slow-steps-miss-convergence-limit.md): fixed
- [A few missed keys took over 3 minutes to converge](bugs/replication/sparse-misses-converge-slowly.md): fixed
- [`verify` listed equal readings with a writer's time as different](bugs/replication/verify-lists-equal-timed-readings.md): fixed

## bugs/reports

- [A corrected clock kept blocking cut-offs](bugs/reports/corrected-clock-blocks-cutoffs.md): fixed

## bugs/restart

- [Consecutive pauses of single nodes stopped all requests](bugs/restart/consecutive-pauses-stop-all-requests.md): fixed
- [A restarted receiver never voted beside a dead co-replica](bugs/restart/copy-check-restarts-witness-timeout.md): fixed
- [A failed upgrade of the last node ends the rollback of all others](bugs/restart/failed-last-upgrade-blocks-rollback.md): fixed
- [Two late handshakes closed both connections, and a write was refused](bugs/restart/late-handshakes-close-both-connections.md): fixed
- [A delete ruled out the late `--moved` of two copied homes](bugs/restart/late-move-fails-after-delete.md): fixed
- [One delete defeated a late `--moved` beside a dead home](bugs/restart/late-move-fails-beside-dead-home.md): fixed
- [A snapshot with memory resumed as the same run, and no witness objected](bugs/restart/memory-snapshot-keeps-run-id.md): open
- [Two seeds fail P9 after a catch-up on a full disk](bugs/restart/omission-outlasts-a-full-disk.md): fixed
- [After partial restarts, the cluster did not form without its seed](bugs/restart/partial-restart-forgets-addresses.md): fixed
- [A copy of a disk that voted on some replica sets was no evidence against its original](bugs/restart/partly-voting-copy-is-exempt.md): fixed
- [Two pauses beside a broken link stopped all requests](bugs/restart/pause-beside-broken-link-stops-all-requests.md): fixed
- [A connection reset restarts the timeout for a missing witness](bugs/restart/reset-restarts-the-witness-timeout.md): fixed
- [A node that restarts at an address that cannot reach a co-replica does not vote](bugs/restart/restart-at-blocked-address-does-not-vote.md): fixed
- [A restart beside a home with blocked TCP left two healthy homes without a quorum](bugs/restart/restart-beside-blocked-home.md): fixed
- [A restart beside a home that sends but does not receive left their keys unavailable](bugs/restart/restart-beside-one-way-partition.md): open
- [A restart beside a home that only its own rack hears left their keys unavailable](bugs/restart/restart-beside-rack-only-home.md): fixed
- [After a restart of all nodes, the others wait 15 s for a disk that has been replaced](bugs/restart/restart-waits-for-replaced-disk.md): fixed
- [A restart of an unreachable home makes its restarting co-replica wait](bugs/restart/restarted-unreachable-home-blocks-votes.md): open
- [A rolled-back node voted past a paused witness that it had never heard of](bugs/restart/rollback-votes-past-paused-witness.md): fixed
- [A rolled-back disk votes while all its witnesses are DOWN](bugs/restart/rollback-with-all-witnesses-down.md): open
- [A rolled-back node voted past a witness that was starting too](bugs/restart/rolled-back-node-passes-restarted-witness.md): fixed
- [A rolled-back node voted past a witness behind a broken link](bugs/restart/rolled-back-node-votes.md): fixed
- [A second pull made a catch-up's progress jump](bugs/restart/second-pull-inflates-progress.md): fixed
- [A restart beside a dead home made a slow clock count again](bugs/restart/slow-clock-after-restart-beside-dead-home.md): open
- [A started snapshot made the intact node give up its disk](bugs/restart/snapshot-discredits-intact-node.md): fixed
- [A stopping node logs a stack trace for a connection that it has just accepted](bugs/restart/stopping-node-logs-a-rejected-connection.md): fixed
- [A suspended machine detected no pause](bugs/restart/suspended-machine-detects-no-pause.md): fixed
- [Two stepped clocks block cut-offs](bugs/restart/two-stepped-clocks-block-cutoffs.md): open

## bugs/review

- [With `data=journal`, a scrub verified the page cache](bugs/review/direct-reads-use-the-cache.md): fixed
- [At a `pids.max` limit, a node halted under load](bugs/review/late-threads-halt-at-pids-max.md): fixed
- [A node ignored `MemoryHigh=`](bugs/review/memory-high-is-ignored.md): fixed
- [With many value sizes, the table's resident memory was twice its counted size](bugs/review/partial-pages-exceed-memory-limit.md): fixed
- [Two tasks hid unexpected exceptions](bugs/review/unexpected-exceptions-are-not-logged.md): fixed

## bugs/reviews

- [The browser's driver can take a port that a test has reserved](bugs/reviews/browser-takes-a-reserved-port.md): fixed
- [Weakened tests and gaps in the checkers of 0.4.0](bugs/reviews/checker-gaps-of-0.4.0.md): open
- [Contradictions in the manual of 0.4.0](bugs/reviews/contradictions-of-0.4.0.md): fixed
- [Contradictions in the manual of 0.2.0](bugs/reviews/contradictions.md): current
- [Design review](bugs/reviews/design-review.md): current
- [Three of 2,000 new seeds fail at 02d20bda](bugs/reviews/failing-seeds-at-02d20bda.md): open
- [Testers' leads on the gateways, the Java client and the sink](bugs/reviews/leads-clients.md): current
- [Leads of the core and history testers](bugs/reviews/leads-core.md): current
- [Leads on the operator's tools, backups and standards](bugs/reviews/leads-operator.md): current
- [Leads of the core tester](bugs/reviews/leads-replication.md): current
- [Leads on membership, ring changes, recovery and eviction](bugs/reviews/leads-ring.md): current
- [Leads of the storage and disk testers](bugs/reviews/leads-storage.md): current
- [A tester's leads on load and failure detection](bugs/reviews/leads-stress.md): current
- [Review of the test changes for speed and conflicts](bugs/reviews/test-changes-for-speed-and-conflicts.md): current
- [Review of the test changes for verdicts and limits](bugs/reviews/test-changes-for-verdicts-and-limits.md): current
- [Review of changes to fault tests](bugs/reviews/test-changes.md): current
- [Faults of 0.4.0 that were seen once, or only by reading](bugs/reviews/unreproduced-faults-of-0.4.0.md): open
- [Tests and promises that were weakened before 0.2.0](bugs/reviews/weakened-tests.md): current

## bugs/ring

- [An aborted eviction quadruples the rejoin delay](bugs/ring/aborted-eviction-lengthens-rejoin.md): fixed
- [An aborted removal delayed that node's eviction by an hour](bugs/ring/aborted-removal-blocks-eviction.md): fixed
- [A replacement that could not begin prevented the eviction](bugs/ring/blocked-replacement-prevents-eviction.md): fixed
- [One `BUSY` node blocks the eviction of a dead node in its rack](bugs/ring/busy-receiver-blocks-eviction.md): fixed
- [`cluster start` added a removed node again](bugs/ring/cluster-start-readds-removed-node.md): fixed
- [A node in a crash loop was never evicted](bugs/ring/crash-loop-prevents-eviction.md): fixed
- [Writes failed for 2 s if a member and a joiner crashed as a join began](bugs/ring/crashes-at-start-of-join.md): fixed
- [A node whose log writes fail was never evicted](bugs/ring/failing-disk-never-evicted.md): fixed
- [A joiner in a crash loop kept the ring joint](bugs/ring/failing-joiner-never-aborted.md): fixed
- [A copy that advances is aborted in its receiver's fifth run](bugs/ring/fifth-run-aborts-advancing-copy.md): fixed
- [`remove` did not find a joiner that gossip had forgotten](bugs/ring/forgotten-joiner-not-removed.md): fixed
- [The replacement of a node with a hung disk exited](bugs/ring/hung-disk-replacement-refused.md): fixed
- [`init` created a second ring beside an existing cluster](bugs/ring/init-serves-empty-ring.md): fixed
- [Ring commands timed out if their first seed was cut off](bugs/ring/isolated-first-seed.md): fixed
- [Commands reported success through an isolated seed](bugs/ring/isolated-seed-reports-success.md): fixed
- [A join became final onto dead joiners](bugs/ring/join-completes-with-dead-homes.md): fixed
- [A lease renewal asked only the same eight members over TCP](bugs/ring/lease-asks-the-same-members-over-tcp.md): fixed
- [The lease of a first ring floods 1,000 nodes](bugs/ring/lease-floods-a-large-first-ring.md): fixed
- [A node that is stopped for maintenance blocks evictions in its rack](bugs/ring/maintenance-blocks-other-eviction.md): fixed
- [`maintenance --end` left an interrupted `--for` pending](bugs/ring/maintenance-end-keeps-request.md): fixed
- [init created a ring that its 0.2.0 members could not join](bugs/ring/mixed-init-excludes-old-nodes.md): superseded by version-fence
- [A new node joined the cluster whose dead member had its address](bugs/ring/new-node-joins-wrong-cluster.md): fixed
- [One new seed drew a whole new cluster into a foreign one](bugs/ring/new-seed-joins-wrong-cluster.md): fixed
- [A node that could send but not receive was never evicted](bugs/ring/node-that-receives-nothing-never-evicted.md): fixed
- [A removal and the replacement of the same node alternated for ever](bugs/ring/removal-and-replacement-alternate.md): fixed
- [`remove` reported three copies that did not exist, or used a member that was cut off](bugs/ring/remove-counts-down-home.md): fixed
- [Commands failed beside one slow disk, or a seed without a ring](bugs/ring/remove-fails-beside-slow-disk.md): fixed
- [`remove` ignored `--timeout` without a Paxos quorum](bugs/ring/remove-never-times-out.md): fixed
- [`remove` returned while only two copies existed](bugs/ring/remove-returns-with-two-copies.md): fixed
- [`remove` did not remove a joiner that was down](bugs/ring/removed-dead-joiner-rejoins.md): fixed
- [No ring change completed while its Paxos majority included a slow disk](bugs/ring/slow-disk-blocks-replacement.md): fixed
- [One small node blocks an eviction](bugs/ring/small-receiver-blocks-eviction.md): fixed
- [Two stalled replacements kept the ring joint](bugs/ring/stalled-replacements-keep-ring-joint.md): fixed
- [A waiting replacement erased one of only two copies](bugs/ring/waiting-replacement-drops-second-copy.md): fixed

## bugs/routing

- [Five of 2,000 new seeds failed availability or liveness](bugs/routing/five-of-2000-seeds-fail.md): fixed
- [Fixed timers end before the replies of a long path](bugs/routing/fixed-timers-on-long-paths.md): open
- [An idle router refused new keys for homes that were no longer full](bugs/routing/idle-router-remembers-full-homes.md): fixed
- [New TLS clients stay on one slow home, and fail beside two idle ones](bugs/routing/new-tls-clients-stay-on-slow-home.md): fixed
- [Requests waited for a home that was known to be unresponsive](bugs/routing/requests-wait-for-an-unresponsive-home.md): fixed
- [A Java scan failed unless the client reached two homes](bugs/routing/scan-needs-links-to-two-homes.md): fixed
- [The send interval starved one queue of a replica set](bugs/routing/send-interval-starves-a-queue.md): fixed
- [A sender waited until its deadline for a relay that received nothing](bugs/routing/sender-waits-for-a-half-reachable-relay.md): fixed
- [On long paths, two nodes close each other's connections for minutes](bugs/routing/simultaneous-connect-livelock.md): fixed
- [Senders keep a CPU-bound coordinator or relay, which sets their p99](bugs/routing/slow-node-keeps-coordinating.md): fixed

## bugs/security

- [Five gaps in the audit log and the role tokens](bugs/security/audit-gaps.md): fixed
- [Bursts can keep entries out of the audit log](bugs/security/audit-log-can-be-evaded.md): open
- [A client kept a deleted token after it was revoked](bugs/security/client-keeps-deleted-admin-token.md): fixed
- [`export --keys` leaves no entry in the audit log](bugs/security/export-of-listed-keys-not-audited.md): fixed
- [Unauthenticated TLS handshakes can occupy a core](bugs/security/handshakes-occupy-a-core.md): open
- [INFO had no redis_version](bugs/security/info-lacks-redis-version.md): fixed
- [A certificate renewal made a revoked token valid again](bugs/security/issue-restores-revoked-token.md): fixed
- [A certificate named one authority and was signed by another](bugs/security/issue-signs-with-wrong-authority.md): fixed
- [A node on a full XFS volume could not start without its audit log](bugs/security/missing-audit-log-blocks-full-start.md): fixed
- [A missing node.crt was reported as "File does not contain valid certificates"](bugs/security/missing-certificate-names-no-cause.md): fixed
- [A missing token file lowered a client's role](bugs/security/missing-token-file-downgrades-role.md): fixed
- [A write that erases a reading by its generation is not audited](bugs/security/raised-generation-not-audited.md): open
- [SIGHUP ended a node that had just been started](bugs/security/reload-during-start-kills-node.md): fixed
- [A renewal without `--host` silently drops the hosts of a certificate](bugs/security/renewed-certificate-loses-hosts.md): fixed
- [A revoked token completed an HTTP write](bugs/security/revoked-token-completes-http-write.md): fixed
- [Requests failed when all nodes deleted the old cluster secret together](bugs/security/secret-rotation-fails-requests.md): fixed
- [A mistyped token raised a cluster notice that advised SIGHUP](bugs/security/typo-raises-token-rejected.md): fixed
- [A rolling restart onto an untrusted certificate passed every check](bugs/security/untrusted-certificate-looks-healthy.md): fixed
- [Without the shared admin token, an empty node waited 30 s and started cold](bugs/security/warm-up-needs-shared-admin-token.md): fixed
- [A token file of zeros was a valid token](bugs/security/zeroed-token-file-is-valid.md): fixed

## bugs/status

- [A copy showed no progress until a whole replica set was complete](bugs/status/copy-progress-by-replica-sets.md): fixed
- [Damage that a start finds raises no alert](bugs/status/damage-at-start-raises-no-alert.md): fixed
- [`DBSIZE` was a third too low while all homes were full](bugs/status/dbsize-counts-smallest-full-home.md): fixed
- [A node that reached no peer stayed ready](bugs/status/isolated-node-stays-ready.md): fixed
- [Ordinary late packets raise two alerts](bugs/status/late-packets-raise-alerts.md): fixed
- [A reading of a year ago looked seconds old on the status page](bugs/status/lookup-omits-the-year.md): fixed
- [/metrics counted healthy partitions after two racks had failed](bugs/status/metrics-healthy-after-two-racks-fail.md): fixed
- [Metrics counted no unavailable partition beside a cut link](bugs/status/metrics-ignore-cut-link.md): fixed
- [The status page's colors, notices and errors misled](bugs/status/misleading-page-states.md): fixed
- [The status page showed an old silent count during an outage](bugs/status/silent-count-hides-outage.md): fixed
- [The status called partitions healthy while one home received nothing](bugs/status/status-hides-cut-off-home.md): fixed
- [Six faults of the status page](bugs/status/status-page-misleads.md): fixed
- [The status page made twelve false statements](bugs/status/status-page.md): fixed
- [With a round trip above 600 ms, a healthy cluster reported an outage](bugs/status/survey-timeout-reports-outage.md): fixed
- [With every node dead, no critical alert fired](bugs/status/total-outage-no-critical-alert.md): fixed
- [A home that both co-replicas cannot reach made those two not ready](bugs/status/unreachable-home-makes-healthy-homes-unready.md): fixed
- [The status page and HTTP rejected valid tokens](bugs/status/valid-token-fails-status-page.md): fixed

## bugs/storage

- [A compression attribute on btrfs prevented the start](bugs/storage/btrfs-compression-prevents-start.md): fixed
- [A thread's chunk cache stopped the table's compaction](bugs/storage/chunk-cache-stops-compaction.md): fixed
- [Damage to the last durable commits passed for a torn tail](bugs/storage/damaged-tail-taken-for-torn.md): fixed
- [A node exited on a full btrfs after a snapshot was deleted](bugs/storage/deleted-snapshot-stops-blocked-node.md): fixed
- [A start released the lock on its data directory](bugs/storage/directory-lock-released.md): fixed
- [A reserve that was created on a full disk stayed empty](bugs/storage/empty-reserve-never-refilled.md): fixed
- [An equal disk could not replace a full one](bugs/storage/equal-disk-cannot-replace-a-full-one.md): fixed
- [Another program's file in the data directory stopped the node](bugs/storage/foreign-file-stops-node.md): fixed
- [The replacement of a full node filled its table before its copy ended](bugs/storage/full-table-blocks-disk-replacement.md): fixed
- [A node on a full XFS could not stop cleanly](bugs/storage/full-xfs-blocks-move.md): fixed
- [A rename on a full XFS stopped the node at every start](bugs/storage/full-xfs-rename-crash.md): fixed
- [A larger commit buffer made a full disk refuse every write](bugs/storage/larger-buffer-blocks-full-disk.md): fixed
- [A nearly empty table counted as full](bugs/storage/nearly-empty-table-full.md): fixed
- [A volume without a free inode stopped the node](bugs/storage/no-free-inode-crash.md): fixed
- [A full disk refused overwrites after a change to the default profile](bugs/storage/profile-change-blocks-full-disk.md): fixed
- [A node on a reflink copy exited once XFS was full](bugs/storage/reflink-copy-crash-loop.md): fixed
- [The original of a reflink copy exited once XFS was full](bugs/storage/reflink-original-crash-loop.md): open
- [An equal disk was refused beside sources that had used their recovery reserve](bugs/storage/replacement-check-ignores-recovery-reserve.md): fixed
- [A restart exceeded the memory limit](bugs/storage/restart-exceeds-memory-limit.md): fixed
- [A bad sector beyond the log's end passed `verify`, and then prevented every start](bugs/storage/scrub-skips-blocks-that-a-start-reads.md): fixed
- [A damaged segment was recycled as it was](bugs/storage/scrubbed-segment-recycled.md): fixed
- [A sparse copy whose holes did not fit voted, and then exited at every start](bugs/storage/sparse-copy-crash-loop.md): fixed
- [A sparse copy of a data directory lost its preallocation](bugs/storage/sparse-move-loses-preallocation.md): fixed
- [A node did not start on a file system without fallocate](bugs/storage/start-fails-without-fallocate.md): fixed
- [A failed stat made a start replace an intact segment](bugs/storage/stat-error-destroys-segment.md): fixed
- [Without an identity file, a value could pass for the last commit](bugs/storage/value-imitates-commit.md): fixed
- [Writes were acknowledged into a deleted segment](bugs/storage/verify-repairs-into-deleted-segment.md): fixed

## bugs/versions

- [After an aborted recovery, an interrupted reset erased later readings](bugs/versions/aborted-recovery-drops-seals.md): fixed
- [An applied delete got the error that means "nothing changes"](bugs/versions/applied-delete-reported-as-refused.md): superseded by versions
- [A reset that an import had cancelled was answered `OK`](bugs/versions/cancelled-reset-reported-as-applied.md): superseded by versions
- [A cancelled reset was answered OK](bugs/versions/cancelled-reset-reports-success.md): superseded by versions
- [A write that waited in a node undid a reset](bugs/versions/closed-connection-undoes-reset.md): superseded by versions
- [Two homes with equal ballots kept a key sealed](bugs/versions/equal-ballots-keep-key-sealed.md): fixed
- [A new meter's Kafka record got a false `CONFLICT`](bugs/versions/false-conflict-after-reset.md): superseded by versions
- [One node with a fast clock erased a reading, and blocked its meter](bugs/versions/fast-clock-home-blocks-meter.md): fixed
- [A reset timed out with one home paused](bugs/versions/first-reset-waits-for-paused-home.md): superseded by versions
- [A key with a future generation of release 0.4.0 could not be deleted](bugs/versions/future-generation-blocks-key.md): fixed
- [A home whose clock was two days behind refused every swap, and counted as healthy](bugs/versions/home-with-a-slow-clock-refuses-swaps.md): fixed
- [A record late in a large Java batch undid a reset](bugs/versions/large-batch-undoes-reset.md): superseded by versions
- [One reset ran twice, and erased the new meter's reading](bugs/versions/one-reset-runs-twice.md): superseded by versions
- [A write late in a paused node's pipeline undid a reset](bugs/versions/paused-pipeline-undoes-reset.md): superseded by versions
- [A write in a paused node's socket undid a reset](bugs/versions/paused-write-undoes-reset.md): superseded by versions
- [A briefly pending write undid a reset](bugs/versions/pending-write-undoes-reset.md): superseded by versions
- [A reset that an import overtakes can be answered as saved](bugs/versions/recent-import-cancels-reset.md): fixed
- [A delete that threw "Nothing was written" was applied](bugs/versions/refused-delete-is-applied.md): superseded by versions
- [A late copy of a reset erased the new meter's readings](bugs/versions/repeated-reset-erases-saved-writes.md): superseded by versions
- [A resent delete erases the new meter's reading after a reset](bugs/versions/resent-delete-blocks-new-meter.md): superseded by versions
- [An old reading that is sent again undoes a reset](bugs/versions/resent-reading-undoes-reset.md): fixed
- [A sealed reset erased a write that overlapped it](bugs/versions/reset-erases-overlapping-write.md): superseded by versions
- [One reset key slowed a RESP pipeline 70 times](bugs/versions/reset-key-slows-pipeline.md): superseded by versions
- [Small writes of reset keys exhausted the heap](bugs/versions/reset-key-writes-exhaust-heap.md): superseded by versions
- [Small writes over large values of reset keys timed out](bugs/versions/reset-key-writes-time-out.md): superseded by versions
- [Reset keys in a batch got `TIMEOUT` on a healthy replica set](bugs/versions/reset-keys-batch-timeout.md): superseded by versions
- [A reset outlived its deadline](bugs/versions/reset-outlives-deadline.md): superseded by versions
- [A Java reset failed although its dead connections were replaced in time](bugs/versions/reset-role-request-not-repeated.md): superseded by versions
- [A write that met a seal lost its age, and undid the reset](bugs/versions/seal-clears-write-age.md): superseded by versions
- [A sealed key failed the reads of other keys](bugs/versions/sealed-key-fails-other-reads.md): fixed
- [A write in a briefly paused node undid a reset](bugs/versions/short-pause-undoes-reset.md): superseded by versions
- [A home with a slow clock refused every time after a restart beside a dead home](bugs/versions/slow-clock-home-refuses-beside-dead-home.md): fixed
- [The first write after a reset was stored, but answered `SUPERSEDED`](bugs/versions/superseded-after-reset.md): superseded by versions
- [A RESP client with no backlog got TIMEOUT after a reset](bugs/versions/synchronous-client-times-out-after-reset.md): fixed
- [A reset that timed out erased later readings](bugs/versions/timed-out-reset-erases-saved-writes.md): superseded by versions
- [A timed-out write appears after a delete](bugs/versions/timed-out-write-survives-delete.md): open
- [A reset during an upgrade could erase later writes](bugs/versions/unsealed-reset-during-upgrade.md): superseded by versions
- [During an upgrade, a home refused correct times after the clocks were corrected forward](bugs/versions/upgraded-home-keeps-stale-clocks.md): fixed
