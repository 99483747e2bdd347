# `MirrorRecoveryIT` raced with the first round of `watch`

Status: fixed.

**Found by** one failure in three full runs. The test awaited the event `recovered` for partition 0, but only 33 of 128 ranges printed one.

**Cause.** The test killed two homes after the first line of output. Since [pages take turns](feed-collapses-with-large-values.md), only 32 ranges begin at once, so the others still had the first cursor.
Such a range has delivered nothing that a recovery could lower, and rightly prints no event. The race existed before, with a shorter interval.

**Fix of the test.** It first waits until the cursor file shows a complete round. Its assertions and timeouts are unchanged.
