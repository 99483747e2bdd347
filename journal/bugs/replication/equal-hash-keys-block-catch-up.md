# Keys with equal hashes kept a node from catching up

Status: fixed.

**Found by** an independent storage tester (a model). With 100 keys of one hash and 64 KiB values, a restarted node never voted, and its
sources sent 10 GB each in a minute.

**Cause.** An interval cannot end within a position, so one fetch reply held 6.5 MB. The receiver refused the frame, and asked again.

**Fix.** A reply ends at its byte limit, and names that position as reached. The next request lists what has arrived; `ListedVersions` looks
those keys up by their bytes, where the old map kept one key for each hash. Background repair, which skips records that do not fit, leaves a
position once it has skipped some.

The other users of `limitInterval` send version entries, and a scan page cannot end within a position either. So a home refuses a client's
129th key at one position. A page of 128 largest records is 8.4 MB, within the small profile's limit. Copies are never refused.

**Cost.** A sub-table of more than 128 keys scans its slots about once in 100 insertions. Not measured. No format changes. A position that
0.2.0 has filled beyond the limit keeps its keys; with about 14,000 long keys, their version entries still exceed a frame.

**Tests.** `EqualHashTest.catchUpFetchesOnePositionThatExceedsTheFrameLimit` and `fullPositionRefusesOnlyItsOwnNewKeys`; both fail on the old
code. The tester's script and its control each passed three times.

A recovery lists no versions to a source that is no home, so that source sent the same part of a position for ever. The puller now lists
them after a reply without progress. `RecoverySourceTest.mergesCopyOfRemovalThatWasAbortedForLackOfSources` has such keys, and fails without that.
