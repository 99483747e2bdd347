# A timed-out value replaced the `SAVED` one while a holder was `DOWN`

Status: fixed.

**Found by** an independent tester (a model). A write timed out on an isolated home, another value of its sequence was `SAVED` on the other two, and one of those was killed. After a read, all three homes held the timed-out value for good.

**Cause.** "Undecided" had no representation. A read that saw one home of each value had to fail its whole scan page, ring change or cut-off, so it chose the earlier value once the third home was `DOWN`.
That favours exactly the write that timed out before its retry.

**Fix.** `ConflictPolicy.selectAction` no longer knows which homes are `DOWN`. Without two equal values or all three votes, the read changes nothing, and returns a *conflict marker*: a record with that version, no value and a reserved hash.

| Decision | Why |
|---|---|
| The result is a record, and not only a failure | Counts, silent listings, deletes and the covers of overlapping writes need only the version. Scan pages and the feed carry it with no new format. |
| `ReadResult` also lists it as a failure, and `RecordList.getValue` throws | A caller that does not know markers must not take one for an empty value. |
| A forwarded reply has the byte `CONFLICT`, and the markers after all records | Release 0.4.0 ignores them and fails that key, so this needs no feature level. |
| A marker is returned only if a quorum, also of a joint epoch, holds its version | Outcomes and listings that rest on it must stay true. |
| A stored marker replaces no value | It could win among three, and the homes would converge. But one of the two values that it would erase was acknowledged. The cost is that such a key differs in `verify` until its next version. |
| The read does not wait for a silent third home beyond the 2 s in which it stops counting as a voter | Each scan page with such a key would take the whole timeout. |
| RESP nests an error | Most clients cannot tell a simple string from a value. Lettuce then fails the whole command. |

**Cost.** A key with two values is unreadable while one of its homes is away, where it used to give an answer that was right by chance.

**Tests.** The tester's script, adapted to take `CONFLICT` as a sign of the healed partition, exits with 1 on release 0.4.0, and now with 0. `TiedValuesTest`, and `ConflictIT` for the interfaces. `SavedValueChecker` excused every ring change, lost disk and `DOWN` verdict; it now excuses only a recovery of that partition.
With `selectAction` changed to select a value in a tie again, 4 of the 8 cases of `TiedValuesTest` fail: the three reads, and the scan with the feed.

**The manual contradicted itself** (C1): a wrong verdict costs "never data", but a `DOWN` home could change the winning value. The first statement stands, and the second is deleted.
`TiedValuesTest` keeps a holder `DOWN` for over 30 s, and then reads the saved value. A verdict that leads to an eviction [makes the key unreadable until that node returns](join-beside-stopped-home-loses-saved-value.md), and replaces no value.
Two open bugs still depend on a verdict: [a cut-off's only rejecting home](../cutoffs/one-rejection-lets-a-cutoff-bill-the-loser.md#what-remains), and [the witnesses of a rolled-back disk](../restart/rollback-with-all-witnesses-down.md).
