# A power cut on one machine

Status: current.

The log uses direct I/O, so neither `kill -9` nor dropping the page cache loses a write that lacks its
fsync. Only the device's cache does. `PowerCutIT` puts each node's ext4 on a loop device over a FUSE file,
which sees each flush as an fsync. The cut happens at a flush, so a commit is always in flight.

`dm-flakey` was not tried: it drops writes from a given moment on, not the unflushed ones before it.

The test passes when 0, 50 and 90% of the unflushed sectors survive. Two checks show that it can fail:

- With flushes ignored, acknowledged keys read back with their older sequence. That is its second test.
- With `force` removed from `FileDisk`'s commit, no node voted within 120 s of the first cut.
