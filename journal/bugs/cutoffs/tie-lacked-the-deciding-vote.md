# A cut-off broke a tie without the deciding vote

Status: fixed; that key now gets a [conflict marker](one-conflict-fails-cutoff.md).

Seeds 80208 and 80984 at c550499a violated C1, with no home `DOWN` or lost. A took x, and B and C saved y of the same version, both before T.
The closing had x from A and y from B. It waited for C, whose reply had neither value, and then chose x by the arrival time and the hash.

| Seed | Why C had no vote |
|---|---|
| 80208 | It had restarted with little memory, and abstained. |
| 80984 | It had overwritten y with z, of a higher version and before T. A and B saved another value of that version after T, so the merger excluded z. |

Neither clock skew nor [the replay of a late value](late-value-survived-a-crash.md) was the cause.

The missing invariant: **a reply without either value breaks a tie only if it shows that the home had neither**. Otherwise the key is undecided: a closing fails,
a new home abstains, and a refresh omits the key, because it would give x a second vote. Three executions of `CutoffConflictTest` failed before the fix.

Seeds 82001 to 82300 pass with and without the fix. Two values of one version failed 15 of 302 cut-offs at 63abe56a, and 19 of 301 with it.

| Rejected, by argument | Why |
|---|---|
| C keeps y when it rejects x | C need not receive x, and then the homes' state is symmetric in x and y. |
| An abstaining home sends its live records | That decides 80208, but only until the meter's next reading. |

## Seed 81097

This is the first of the [cases that no home can observe](losing-value-entered-the-cutoff.md#what-remains). One client wrote y (sequence 28, after T), x (28, before T), 32 and 34 during an outage.
Its router held the last three until y was saved, and then sent them in one frame, in the order 32, 34, x. All three homes took x as a late reading and answered `SUPERSEDED`.
The router reported `CONFLICT`, the outcome in the order of the calls.

The checker already accepted a value that reaches a home after a higher version. But it compared each record only with the store before the frame, and so counted three rejections.
It now also considers the earlier records of that frame.

[The router now avoids this](rejected-value-arrives-late.md).
