# Record format 2

Status: current. [versions](versions.md) gives the trailer its meaning.

Delete, reset and the search for silent meters need a generation, a tombstone flag and a receive time.
The choices were made by argument; only the result was measured.

| Question | Choice | Rejected |
|---|---|---|
| Generation and tombstone | The six free bits of the first word. The fast path already requires that word to be equal, so it needs no new check. | The sequence's high bits: all 63 belong to users. |
| Reset marker | A tombstone with sequence -1, so the one order puts it first in its generation. | A further flag: no bit is left. |
| Receive time | Unsigned 32-bit seconds in every record, good until 2106. A 238-byte record still fits its 240-byte chunk. | Milliseconds need a 256-byte chunk. One time per commit does not survive cleaning or repair. |
| Stamping | In the table and in the commit buffer, after the copy. | In the caller's buffer, which may still be on its way to other homes. |
| Upgrade | Convert format 1 commits while replaying them. The identity file stays until it next changes. | Rewriting at start needs space on a full disk, and a rewritten log would advance the commit number before the witnesses answer. |

## Cost

`AlternatingBenchmark` ([method](storage-sub-tables.md)), event-loop CPU in ns per overwrite, by cycle:

| Keys | Format 1 | Format 2, stamping |
|---|---|---|
| 2 M | 254, 214, 198, 211, 206 | 267, 233, 206, 215, 226 |
| 14 M | 226, 200, 181 | 226, 211, 190 |

## Directories of real 0.1.0 clusters

Three nodes each, loaded by the `bench` of 5585528 until the log had been cleaned. Values had 206 bytes,
so that every record moves to the next chunk size.

| Cluster | Records | Table before, after | Result |
|---|---|---|---|
| Killed with SIGKILL after the load | 300,000 | 86.3, 87.8 MB | Equal exports; `verify` equal; an overwrite is `SAVED` |
| At `--memory-limit 32m`, stopped | 110,781 | 31.5, 33.2 MB | The same |

Afterwards 5585528 refused both with "Unsupported format", and changed neither segments nor identity.
