# One meter with two values failed a cut-off, or was billed the rejected value

Status: fixed, unless the evidence of the rejection is missing, which [now has two copies](one-rejection-lets-a-cutoff-bill-the-loser.md).

**Found by** the simulator's seeds, and a review of the known issues. One undecided key failed the cut-off of all meters. A tie with a `DOWN` third home was decided by receive time, and a value that got `CONFLICT` was billed if a delayed frame gave it a second vote.

**Cause.** A result could hold only a value or nothing, so `PageMerger` had to guess or to fail.

**Fix.** The result holds a conflict marker for that key, whose reads then fail with `CONFLICT`. The closing logs the key.

| The homes' answers | Result |
|---|---|
| One value on two homes, and no home has met another one after T | That value |
| One home has the version, it has a rival after T, and two others have answered | The lower version: this one was never saved. |
| Two values, and neither on two homes | A marker, after waiting for the third home or its replacement |
| One value on two homes, and a home has met a rival after T | A marker |

The second row could be a marker too, which would delete `excludedMask`. But that would give up a reading that is provably right, and a cut-off cannot be recomputed.

**Cost.** The last row also covers a value that was `SAVED` or `SUPERSEDED`, which the cut-off used to bill: [the homes cannot tell those executions apart](rejected-value-arrives-late.md#why-no-design-gives-the-exact-answer).
A tie now delays the closing while the third home is `DOWN`. Below feature level 5, a closing that needs a marker waits for that level. Until every remaining member is upgraded, a new home abstains instead, and two abstentions still fail the partition.

**What remains.** A rejected value is still billed if the only home that rejected it is lost, `DOWN`, out of capacity, leaves without answering, or is over 2 s late while two homes agree. The same holds if that home has replaced the evidence by a conflict of a higher version.
Without that home, the answers equal those of a saved value whose second home is gone, which must be billed.

**The first fix bred a bug** (seed 930191). A deletion below a conflict counted as contested, its marker was malformed, and the transfer stalled for good (`keepsADeletionBelowARejectedValue`).

**Tests.** `CutoffConflictTest`. `CutoffChecker` no longer excuses a tie after a `DOWN` verdict, a late second vote, or a failure for an undecided key at level 5.
