# A cut-off billed a value that got `CONFLICT`, once the only rejecting home was gone

Status: fixed, except after a timeout, in a tie, or in a ring change.

**Found by** a review of the known issues (B1). B and C had saved y, with a time after T. A took x of the same version, with a time before T, and B rejected it. The writer got `CONFLICT`, and the next reading overwrote both.
With B lost, `DOWN`, full or late, the closing saw only A's x, and billed it.

**Cause.** One vote sufficed for `CONFLICT`, so the evidence had one copy. [The earlier proof](losing-value-entered-the-cutoff.md#what-remains) holds for the closing, but took that outcome as given.

**Fix.** `CONFLICT` needs a quorum, like `SUPERSEDED`. After a split vote, the round awaits the third home for about 100 ms. Without it, the router reads the key, which resolves the conflict, and sends the record again.
So any two pages of a closing include a rejection. The key then has the lower version if three homes answer, and otherwise a marker.
The winner of a race, and a retry of the saved value, now get `SAVED` instead of `CONFLICT`. No format changes.

**Cost.** Only a split vote pays: the third vote, or else a read and a resend. Beside a paused home, that read takes up to the 2 s after which the home no longer counts as a voter.
If reads reach the third home but writes do not, the outcome is `TIMEOUT` instead of `CONFLICT`. No time was measured.

**Tests.** `CutoffConflictTest.omitsAValueThatGotConflictWithoutTheFirstRejectingHome` bills the loser without the fix, with a lost and with a stopped home.
The other cases block the writer's frames to one home for good. They now block its reads too, so their setup ends as `TIMEOUT`, with the same records on the homes. Their expected cut-offs are unchanged.

## What remains

The loser is still billed if only one home has rejected it, and that one is missing at the closing:

| Its writer got | Why no second home can reject it | Expected-to-fail test |
|---|---|---|
| `TIMEOUT` | None was reached. Without B, the pages equal those of an x that A and B had saved. | `keepsARejectedValueIfTheOnlyRejectingHome*` |
| `CONFLICT` from a tie | The third home is away, so this takes two faults. `TIMEOUT` instead would make a sink retry that record until the home returns. | `keepsAValueThatLostATieIfTheOnlyRejectingHomeIsLost` |
| `CONFLICT` in a ring change, or as a client of 0.4.0 | The record is withheld from the new homes, and the old client takes one vote. | The state is that of the first row. |

## Needless markers: a failed attempt

A cut-off has a marker for an acknowledged x if any home has rejected x in favour of a value after T, even with all disks intact. With the new rule, one rejection among three pages seemed to prove that no writer got `CONFLICT`.
`lumen-experiments/patches/two-rejections.patch` bills x then.

| Case of `CutoffConflictTest` | Without the patch | With it |
|---|---|---|
| `marksASavedValueThatOneHomeRejected` | Marker | The saved value |
| `marksASupersededValueThatOneVoterRejected`, `marksASupersededValueThatOvertookAHigherVersion` | Marker | Marker |
| `marksAValueThatLostATieAndReachedASecondHomeAfterAHigherVersion`, and two cases whose loser timed out | Marker | **The loser** |

So it turns one error into the right answer, and three into wrong ones. The second row is [indistinguishable from a delayed frame](rejected-value-arrives-late.md#why-no-design-gives-the-exact-answer).
The first row could be fixed if an open answer recorded whether it came late, which changes the key spaces and the pages. That was not built, and `CutoffChecker` still accepts any marker of a version with two values.
