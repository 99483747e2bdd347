# A node that had missed more than its disk holds never voted

Status: fixed.

**Found by:** the developer of admission (a model); see `admission.md`, "The remaining limit".

**Symptom.** A stopped node with a volume of 32 MiB missed 32 MB of records. After its start it did not vote, and was no source for a ring change, until it got space.

**Cause.** A restarted node must catch up before it votes, and a catch-up had to store each record.

**Fix.** Once the recovery reserve is used up, a catch-up skips a refused record if the third home durably holds it or a higher one (`RefusedRecords`). Its source does too,
so every quorum has the record, whatever this disk once acknowledged. The node is then in the state of a home that filled up while it ran.
The evidence is an `INSPECT`, and then a `GET_DIGESTS`, which only a verified home answers, after flushing. Release 0.2.0 has both. The copy of a ring change skips nothing.

| Rejected | Why |
|---|---|
| Skip what does not fit, as background repair does | The node cannot tell a record that it missed from one that it acknowledged and lost in an unwitnessed rollback. With the third home it would answer a read wrongly. |
| Remember the skipped keys, and abstain on those only | That set has no bound, and reads, writes, scans, seals and copies would each need a vote for each key. |

**What remains.** By reading, the node waits if constructed keys
of one position exceed a fetch reply, and none of them fits.

**Cost.** Two more round trips for each fetch with refused records. The skipped records have two copies until the node gets space.

**Tests.** `FullDiskCatchUpTest`: the vote and a replacement that copies from the full node, and the wait beside a stopped home, a lacking one and an unflushed one.
The simulator's check of P9 [changed](../reviews/test-changes.md#full-disks-drops-and-erasure). The process test and its control were each correct in 3 of 3 runs.

## Beside a home that is down

The first fix waited for that home, so their partitions were unavailable, and an empty replacement of it had only one source.

**Wrong guess.** That the wait protects against an unwitnessed rollback. A test of that violated P9 without the wait, but with it too: once the third home had returned without the writes,
the catch-up completed from it, and skipped the stalled source after 2 s. Such a rollback is [outside the promises](../../../docs/guarantees.md).

**Fix.** A third home that is `DOWN` and unreachable is not asked, as in every other catch-up. The source's handshake has shown no rollback, so the node holds all that it has acknowledged.

**Cost.** After an unwitnessed rollback of a full disk, a stale read is possible as soon as the third home returns, instead of at least 2 s later.

**Also fixed.** The status said "waiting for disk space" during each confirmation, which an independent storage tester (a model) saw for 38 s.

**Tests.** `FullDiskCatchUpTest.fullNodeVotesBesideAStoppedHome` and `fullNodeReportsNoWaitWhileItSkipsRecords` fail without the fix. Two more cases require the wait beside a live, unreachable home, and after a witnessed rollback.

**On processes.** A node with 32 MiB voted beside a killed home, served its stored keys, and was a source for that home's replacement. That and its control each passed 3 of 3 runs; without the fix, it failed in its one run.
Two fault runs of 270 s under load had eight such restarts. The node voted after each, and none of 102,953 checked reads was stale.
