# Catch-up, copying and anti-entropy

Status: current below feature level 4; from then on, superseded in part by [watermarks](watermarks.md).

Problem: under 27,000 writes/s some records always differ between two replicas, because they are in
flight. Repair must finish anyway, must not transfer them, and must cost under 0.5% of replication.

## Options, by arithmetic

| Option | Why not, or why |
|---|---|
| A stored tree of 64 leaves per partition | A second cache miss on every write, on all three replicas; and a fixed depth is wrong for both 24 and 60,000 records per partition. |
| Compare only records older than a common cutoff | Needs a time or a commit stamp that two nodes agree on. The first draft let the source omit records by commit stamp; cleaning restamps exactly the silent records that need repair, so they could have been omitted forever. Dropped before it ran. |
| Track gaps and repair only after them | Misses the write that a dying coordinator sent to one replica only, so a background pass is needed anyway. |
| Invertible Bloom filters | No gain when most keys differ (after a partition), and needs a stable snapshot. |
| **One stored digest per partition, deeper levels computed on demand, each level compared later than its parent** | Chosen. One XOR per write in an array that stays in cache. A write in flight differs at one level and is gone at the next, so the descent dies out by itself. |

The tree is over intervals of positions (partition, then key hash) with 8 children per node, and starts
above the partitions: two equal replica sets cost one 112-byte exchange, not 16,384 digests.

## One procedure

Restart catch-up, the copy of a ring change, recovery and background repair are the same `Pull`, with
different sources and pacing. Its invariant (an interval is dropped only when this node held, at some
time after the pull began, everything that the source held) is what P9 and ring changes need.

Leaves exchange full keys rather than 64-bit fingerprints: 34 bytes instead of 8 per listed record,
but the source can tell older from newer (so a stale replica's records are not sent back), a hash
collision cannot hide a record, and the encoding is the one that reads already use.

Catch-up uses its sources one after the other, unless one stalls for 300 ms: in lockstep, an erased
node would receive every record twice.

The measured figures are in `fault-tests.md`.
