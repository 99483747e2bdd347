# Erasing deleted values

Status: current.

Problem: a tombstone hides a value, but its bytes stay in the live log, in retired segments, and in recycled
segments ahead of the log, which are renamed and not cleared. An idle node would keep them for good.
`LogEraserTest` with the mutation `NO_ERASURE` is the earlier behaviour, and finds the value after 7 minutes.

The options were compared by argument; only the last was built.

| Option | Verdict |
|---|---|
| Overwrite the record in place | The table does not know where a key's earlier versions are, and a commit has one checksum. |
| Delete retired segments instead of recycling them | The segment being written, and those recycled before the delete, still hold old content. A full disk could not allocate again. |
| Pad the log until it has gone round once | No new disk operation, but the padding would queue with commits, and recovery would read it. |
| **Retire the log before the tombstone, then write zeros over what is dead** | Chosen. Both steps wait for ordinary writes first, and do only what those have left. |

- One round serves all deletes before it, so the cost is bounded by one rewrite in about 3 minutes.
- Zeros run as a change of the segment pool, so no rename races with them. A commit waits while zeros are
  written at its position; without that rule, seeds of `zerosNeverOverwriteACommit` lose the disk.
- The request is a metadata value in the tombstone's commit. Looking for tombstones during recovery needs no
  new key, but tombstones stay for good, so every restart would rewrite the log.
- A dropped partition requests an erasure too, because a former home never sees a later delete. So does a rise
  of the generation by repair, because the home may never see the reset marker.
- **Not covered:** a home that is away while a key is deleted and then written again sees an ordinary
  overwrite. Its log loses the old value only by turning over. The format has no bit left to say otherwise.
  [deleted-value-stays-on-absent-home.md](../bugs/erasure/deleted-value-stays-on-absent-home.md) closes this gap.

| Run, at cbc836c | Result |
|---|---|
| 6 idle nodes after 400,000 meters were loaded (`rolling-upgrade.sh`) | The value was in 9 files, and in none after 179 s. Each home wrote 179 to 187 MB of zeros. |
| 3 nodes, 400,000 meters at 27,000 writes/s, 40 resets | The round ended after 150 s with 0 bytes of zeros on each node. |
