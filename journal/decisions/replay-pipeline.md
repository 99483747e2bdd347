# A replay that copies each record once

Status: current.

**Problem.** A node with 25 M records replayed 10 to 12 GB in 7 to 14 s, with all four cores busy and its disk busy for 0.3 of the time. Each of those seconds also adds to its catch-up.

## Design

| Thread | Work |
|---|---|
| Four readers (`LogWindow`) | Read up to 32 MiB ahead, into the buffers from which the records are copied. |
| The event loop (`ParallelLoader`) | Checks each commit, hashes its keys, and copies each record into a new chunk, in log order. It lists 32 bytes for each: hash, entry, digest and descriptor. |
| Workers (`ShardLoader`, `ChunkIndexer`) | Sort those lists by partition, and index them. An overwrite replaces the entry, and the next group reuses the old chunk. Ties, lower versions and equal hashes take `replayRecord`. |

Before, a record was copied into a group, gathered from there in partition order, and copied into the table, and it was parsed three times.
The chunks of two groups are free at the end, so a group has at most 1/640 of the memory limit, and causes no compaction.
