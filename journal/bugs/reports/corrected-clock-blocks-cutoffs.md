# A corrected clock kept blocking cut-offs

Status: fixed, except for a version that only the wrong clock has stamped.

Found by an independent tester (a model). One node ran a year ahead and was corrected. One meter did not report again, and `cutoff create` was refused from then on. With two such homes, each daily cut-off failed.

**Cause.** The home kept its future receive time. Digests omit times, so repair never replaced it, and a home with a later time cannot vote on a new cut-off.

**Fix.** `FutureTimeRepair` asks the co-replicas for their versions of such keys, and adopts an earlier time of the same version and value. That is the rule of every merge of copies, so it trusts no clock. A cut-off that failed meanwhile is listed again.

**Tests.** `CutoffClockTest`. The report's script exits with 0.

**Cost.** While a home has a future time and cut-offs are in use, it scans its table twice for each pass, not once.

**Still open.** If a write reached only the wrong clock's home, repair spreads its time to all three. The nodes log the key, the daily cut-off fails 36 hours ahead with its alert, and it is listed again once the key has a higher version.
Two remedies were rejected by argument:

- Restamping with the present time. If all clocks are behind, as after a boot without NTP, that backdates every reading for good.
- Limiting new stamps by the peers' clocks. Those are offsets from the monotonic clock, which stops in a suspend, so a resumed node would backdate readings into a cut-off.
