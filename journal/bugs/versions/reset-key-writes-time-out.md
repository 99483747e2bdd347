# Small writes over large values of reset keys timed out

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent tester of the connectors (a model), with [the exhausted heap](reset-key-writes-exhaust-heap.md), whose file has a failed attempt.

**Cause.** The homes sent each stored value for the lookup of a generation, and only the router truncated it.

**Fix.** The key of that lookup carries the length that its reader needs, in its unused value hash field. So it passes through forwarding and relaying nodes with no new frame, and the router's
array of those lengths is gone. A home truncates a much larger value, and lists that in its vote. If the votes differ, the coordinator reads the remaining keys again without limits, and writes those records back.
A home truncates only from feature level 3 on, because a 0.2.0 coordinator would write the truncated value back.
The read that orders overlapping writes of one key had the same mistake, and has a limit too. Without that, 2 of 7 runs still had timeouts, 1,866 and 43.

**Cost.** One more round trip if the homes differ, and the stored value exceeds twice the written one by over 256 bytes.

**Tests.** In `LifeCycleTest`: `writeOfAResetKeyTransfersNoLargeStoredValue`, `writeOfAResetKeyWritesBackOnlyWholeValues` and `homeTruncatesValuesOnlyFromFeatureLevelThree`.
The process test had 130,806 timeouts among its 160,000 writes in one run before the fix. With it, 8 of 8 runs passed, and 4 of 4 of its control, on a machine that was less loaded by then.
