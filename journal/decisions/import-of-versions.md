# An import writes whole versions

Status: current.

## Problem

Release 0.3.0 guessed from reset times, receive times and cluster IDs whether a row was from before or after a reset. Three losses
between two clusters and one wrong answer remained. With the write role it imported every row in generation 0, so a restore kept the old meter's
reading with exit code 0.

## Decision

A row is a plain write of its version, with the write role. Two kinds of version have no known order: generations 1 to 31, which
count one cluster's resets, and records of an unconverted directory. `RowMerger` reads the key before it writes such a row, and reports any other stored
version as a conflict. A row of generation 0 needs no such read, because it cannot replace a count. It gets `STALE_GENERATION`, and a read afterwards
tells a count (conflict) from a time (superseded).

The read and the write are not atomic. A live write between them is ordered as if it came after the row. So is a concurrent second import:
two files with different counts for a key that has no version can then merge without a conflict.

| Question | Chosen | Rejected |
|---|---|---|
| Two rows of one key in parallel batches | A batch with compared rows runs alone (`RowScheduler`). | Key locks: more state, and they do not keep the file's order. |
| The highest row first | Two further passes index only the keys with compared rows. One export with a checksum has each key once, and skips them. | Indexing every key in the check: its memory grows with the cluster. |
| Marking an unconverted directory | A cell in every row, covered by the checksum. It survives sorting, filtering and concatenation. | A start mark: the documented way to edit an export deletes that column. |
| Below feature level 4 | Any generation above 0 is refused before the first write. | Refusing only times and resets, as the router does: a count above the stored one gets `TIMEOUT` until the import ends. |
| Old `lumen_generation` cells | Only the count is used. The checksum takes the cell's text. | Keeping cluster IDs and reset times in the record to format it again. |

The first check of the feature level threw inside a router call, which ended the client's I/O thread and looked like `TIMEOUT`. The unit tests use an in-memory
target; only a run against nodes of 0.3.0 showed it.

## Generations in other files

- The other interfaces call the field `generation`, so skipping it would silently import generation 0. But meter files also use that word for generated energy.
  The column therefore counts only if it has times. With the standard columns, any other value is an error that names both remedies; with column options, a column without any time is skipped, as before.
- With column options, `12:30` is refused: it was an error before, and must not become generation 12.
- A spreadsheet's `1.79954E+12` is refused everywhere. If it was saved as `1799540000000`, only an export's checksum can show that.

The first version matched labels exactly, and skipped other cells of `generation` one by one. Generated variants of sample files showed that
`Lumen Generation`, and an `n/a` among times, were imported as generation 0. Labels now match with spaces or hyphens, and a mixed column is an error.
