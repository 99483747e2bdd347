# Leads on the operator's tools, backups and standards

Status: current, as a record of that review. The [known issues](../../../docs/known-issues.md) have what is open.

Independent testers and a reviewer (models) saw these once, or suspected them from the code, and wrote no script.
Each test named below failed before its fix and passes now. The other outcomes are from reading the code and the linked files.

| Lead | Outcome |
|---|---|
| `export /dev/stdout --format csv >> FILE` replaces `FILE` | **Fixed.** The link resolved to a regular file, and the export was renamed over it. `/dev/stdout`, `/dev/fd/1` and `/proc/self/fd/1` now mean standard output (`ArgumentsIT.exportToDevStdoutKeepsTheFileThatTheShellAppendsTo`). The link of another descriptor still names a file to replace. |
| `SCAN` applies two `MATCH` options, and `METER.SILENT` the last | **Fixed:** the last, as in Redis (`CommandsTest.scansAndLocates`). |
| The launcher misses `profile = small` after a byte order mark, or with a tab | **Fixed** in its pattern (`PackagingIT.runsNodeFromExampleConfigurationAndVariables`). |
| `lumen_reads_total` omits failed reads | Real. The manual now says so; a change would alter existing dashboards. |
| An export's write-backs exceed a home's memory limit | As for any read. `backup.md` now says so. |
| A row with a generation but no receive time is not a new write | The manual was imprecise, and is corrected. As a new write, the row would no longer repeat its reset. |
| A higher `deleted` row that lacks the stored reset is superseded | [Intended](../backup/imported-tombstone-undoes-reset.md). |
| An import uses the importing machine's clock | [A higher row is a conflict](../backup/clamped-reset-time-drops-row.md) if that clock is behind its reset. |
| A plain JSON record beside an export makes the file "truncated or modified" | Intended: the count and checksum cover the file. Import it separately. |
| A `PUT` with neither `Content-Length` nor `chunked` saves an empty value | Not a bug: RFC 9112 gives such a request an empty body. |
| `memory-limit = 512`, `eviction-delay = 0` and `moved = true` in a file are accepted | Unchanged. They do what they say, and the manual advises against the last. |
| `data-directory = d${x}` creates `dnull` | [Fixed](../cli/setting-expands-variables.md). |
| `init` reports "already initialized" after its own request timed out | Not a bug. The message is true, and the command cannot tell its own ring from an earlier one, so a report of success could be false. |
| `maintenance --end` does not cancel an interrupted `--for` | [Fixed](../ring/maintenance-end-keeps-request.md). |
| `locate` shows equal sequences for different generations | Real, not fixed: it promises only sequences. `verify` finds the key. |
| No alert for a node that restarts every 20 s | One that never votes for 10 s [is evicted](../ring/crash-loop-prevents-eviction.md), which fires `LumenNodeEvicted`. No rule counts the restarts of one that does. |
| Commands do not pass an isolated first seed | [Fixed](../ring/isolated-first-seed.md). |
| `check-stop` through a seed with an outdated ring | A tester has since reproduced it, as the bug `check-stop-uses-outdated-ring`. |
| A reload with an expired authority | The expiry metric and the problem reports include the authority's date. Not run. |
| Comments in a token file | [Fixed earlier](../security/issue-restores-revoked-token.md). |
| `verify` misses a deleted last segment or `fingerprint` | [The first was fixed](../storage/verify-repairs-into-deleted-segment.md). The second costs a new disk ID, and no record. |
| `status` counts a paused node as voting | [Fixed earlier](../status/status-page.md). |
| Concatenated exports: from before and after a reset, or truncated after a header | Fixed earlier: [the first](../backup/two-exports-undo-reset.md), [the second](../backup/concatenated-exports.md). |
| Zone abbreviations; keys such as `9.9E17` | Fixed earlier: [zones](../backup/zone-abbreviation.md), [keys](../backup/csv-merged-keys.md). |
| A `reset` row replaces a newer reading | [Fixed earlier](../backup/restore-replaces-newer-reading.md): a reset is repeated only over an earlier version. |
| `;` and `+` in a query | [`;` was fixed](../gateways/http-fragment-truncates-key.md), and the manual describes `+`. |
| A resent reset or delete | [Fixed earlier](../versions/repeated-reset-erases-saved-writes.md). |
| The manual's rolling restart never ends on full nodes | The manual has a step for them. |
| A rolling upgrade, and exports of 0.2.0 | [Now tested](../../decisions/upgrade-test.md). |
| A real systemd, the dashboard in Grafana, clock skew, TLS half-close, RESP3 reply types | Not checked here. |

## From a later test of the operator's tools

| Lead | Outcome |
|---|---|
| `export /dev/stdout --json` appends the totals to the export | **Fixed:** it is refused, like `-` (`ArgumentsIT.exportToDevStdoutRefusesTheJsonSummary`). |
| `LumenRingChangeStuck` fires after 5 minutes on a target that is first scraped during the change | **Fixed:** the rule requires a sample from 15 minutes earlier (`alerts-test.yml`). |
| The expiry is that of the later of two authorities with one subject | **Fixed:** only an authority that signed the chain counts (`NodeTlsTest`). Lumen's own authorities have random subjects. |
| The import of an export and `lumen delete` are not in `lumen_writes_total` | Real, not changed. The manual now says so. |
| With the read role, `lumen delete` of an absent key prints `SAVED` | Not a bug: the command reads first, and has nothing to write. |
| A node that is killed every 25 s fires no alert | Real, not fixed; see the row on restarts above. A rule that counts restarts would be a new alert. |
| A replacement takes 3 minutes for 10 MB beside slow disks | Probably the cause of the bug `slow-disk-blocks-replacement`. Not run separately. |
| `check-stop` approves a stop although an idle link has 200 kbit/s | Not reproduced; the tester suspects the harness. The check measures no bandwidth. |
| On full disks, the first write after a reset gets `TIMEOUT`, not `OVERLOADED` | Seen once, not investigated. `TIMEOUT` promises nothing, and both outcomes are retried. |
| An export of mixed small and 64 KiB values exhausts a heap of 128 MiB | [**Fixed**](../backup/export-exhausts-small-heap.md). |
