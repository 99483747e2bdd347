# Segments of different sizes deadlocked log cleaning on a full disk

Status: fixed.

**Found by** an independent tester (a model). With full volumes and overwrites at full speed, nodes stopped committing with `DISK_STALLED`, also after the load had ended.

**Cause.** The reserve covered the copies of one segment, counted from the writable end. But a recycled segment becomes the last one, which is not writable, so it frees only the size of its predecessor.

**Fix.** The reserve now follows from one condition, in `SegmentPool`'s comment: cleaning can free each segment in turn, even if all are live. From the end of the last segment, that takes
two of the largest segments, a checkpoint spacing, the largest unretired commit, and the padding of all copies.

- The fixed part, with one commit buffer, is the *reserve*. It equals the old one if all segments have one size.
- The rest is the *margin*: 1/16 of the live bytes for padding, the excess of the [largest commit](large-commit-blocks-full-disk.md), and a quarter of the buffer for displaced records.
  Writes leave it as far as cleaning can provide it. So the formula for a disk's capacity is unchanged, and a disk that 0.4.0 has filled takes the same overwrites.

Four other paths broke the same condition:

| Path | Change |
|---|---|
| A pass toward a distant target, such as an erasure's, used the reserve without freeing the oldest segment. | Only the pass that frees it may. By reading. |
| A small retired segment was deleted while the reserve was in use, and another process could take its space. | It is recycled then. By reading. |
| Admission's live bytes omitted the metadata, and the cleaner's did not. | Both use one figure. By reading; a test with 400 KB of metadata passed without it. |
| Each step scanned a fixed number of slots. With many slots for each segment, the padding exceeded any margin. | On a full disk, a pass has at most one such step for 64 KiB of its segment. |

**Test.** `LogReserveTest` has 80 combinations of segment and commit sizes, of which 28 deadlocked before the fix. It also has 40 seeds with random sizes across restarts (400 passed once), and the case of many slots,
which failed with all other changes in place. The tester's script exits with 0, also with three open cut-offs.

**Cost.** Above about 2 GB of records, preallocation grows by up to 1/16 of them. With tens of millions of keys beside small segments, a step on a full disk holds the event loop longer. Neither was measured.

**Rejected on paper.** Adding the margin to the reserve would lower every disk's capacity, and a full one would refuse overwrites after the upgrade. Lowering the cleaning threshold from 1.25 to make up for it would about double a full disk's copies.
