# A cut-off's large commit stopped log cleaning on a full disk

Status: fixed.

**Found by** an independent tester (a model). One batch displaced 67 MB into a cut-off. After the volumes had filled, every overwrite failed, and after a restart no node voted.

**Cause.** The log is retired only at commit boundaries, and the reserve assumed commits of at most one buffer. A smaller buffer after a restart had the same effect.

**Fix.** [Batches are applied in parts](../cutoffs/displaced-values-exhaust-heap.md), so commits stay near the buffer's size. For those of earlier runs, `Checkpoints` keeps the size of the largest unretired commit.
Its excess over the buffer is preallocated, and is part of the [margin](mixed-segments-block-full-disk.md) that writes leave.

`CommitBuffer` also reserved no space for the padding, so an oversized commit that ended in the last partial block of its mapping halted the node. An independent reviewer (a model) found that by reading.

**Tests.** `LogReserveTest`, with commits of up to 11 buffers and with a smaller buffer after a restart; `CommitBufferTest`. The tester's script exits with 0 with both profiles.

**Cost.** The preallocation for such a commit, until it is retired.

**Not changed.** If 0.4.0 has written such a commit, and the disk lacks the space to copy it before this release starts, only free space helps. That state has no problem report of its own.
