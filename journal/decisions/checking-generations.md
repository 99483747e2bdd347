# How the history checker, the seeds and bench check generations

Status: current.

**Problem.** The writer now states the generation. The history checker had inferred generations from the times of resets, and
skipped the order of every operation that overlapped one. The simulator's tracked meters and `bench` knew only sequences.

## The history checker

A key is a max-register, so each answer has a set of *candidate* versions: one if it names its generation, and otherwise every sent
version with that sequence and value, or every sent tombstone. The highest candidate must reach the lower bound from what
ended earlier, and the lowest that does becomes the next bound. One rule so covers reads over RESP, listings, inspections and a delete without a version.

Not chosen: requiring a generation in every answer, which `METER.GET` and listings omit; and keeping the old timeline for the
resets in histories of 0.3.0. Such a line is now an error that names the new form.

## The seeds

Tracked meters have whole versions, so the durability, replica and recovery checks see swaps, resets and deletes.

| Mutation | Detected as |
|---|---|
| `GENERATIONS_ARE_EQUAL`, `STALE_IS_SUPERSEDED`, `UNDECIDED_IS_A_VOTE` | `OUTCOME` or `V3` |
| `GENERATIONS_BELOW_FEATURE_LEVEL` | `UPGRADE` |
| `EARLIER_VALUE_WINS` | `SAVED_VALUE` |
| `NO_WRITE_BACK_AFTER_RECOVERY` | `V4`. The surviving home is stopped before the loss, so that the lost disks have versions that it lacks. |
| `WRITE_PASSES_OTHER_GENERATION` | Not by 18 seeds. A script detects it. |

`FastPath` needs off-heap memory, so no seed runs it.

Two false alarms came from the harness. A resend at the same virtual instant equalled its original, so a set kept one answer, which looked like a breach of P6.
And rings with overlapping replica sets were created at the newest level, which the old nodes of an upgrade refused.

## bench

A swap must lower the sequence, or a store that ignores generations passes. But a RESP read has no generation, and the ledger has one number
for each bound. So the ledger keeps a rising serial whose upper bits are milliseconds. With `--generations` those are the generation, and the sequence
has them inverted. The ledger and the marks file keep their sizes and formats.

Not chosen: generations by default, which a cluster at level 3 refuses, and which would change the load of earlier measurements.
