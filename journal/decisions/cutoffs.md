# Billing cut-offs

Status: current.

An export that began at midnight had later readings in a quarter of its rows, because the store keeps only each key's latest version.
A cut-off at T must have each key's highest version up to T (C1), include every such write that was acknowledged before its closing (C2), always
read the same (C3), delay no write, and fail explicitly if it cannot do that (C4). [Architecture](../../docs/internals/architecture.md#cut-offs) has the protocol.

## What changed from the first design

That design made each space ordinary replicated data: frames, repair, copies and quorum reads would all have named a space. The alternatives in this table were rejected by argument, not built.

| First design | Built | Why |
|---|---|---|
| Repair and copies carry the open space, and send lower versions | Open spaces are never repaired. A home sends its *answers* by position, to a new home, a restarted one, or an attempt. | An acknowledged write is on two homes, so any two homes' answers cover it. A page reads the live table and the open space in one task, so no record moves between them unseen. Repair and the coordinator did not change. |
| An attempt has a random ID, and writes its result by quorum writes | The ring assigns attempts. The owner computes the result, and the others copy it. | A home drops a result as soon as the ring names another attempt, so it has one result space. One epoch closes all ranges. |
| Quorum reads of the closed space | One home answers | The result is immutable, and a home knows which partitions it has whole. A closed cut-off also survives a recovery on its last home. |
| An abstaining home votes again after a copy from both others | It abstains for good | It may have acknowledged a write whose second copy reaches the source only after the page. No fence bounds that delay. |
| Nodes durably refuse other attempts, because a forced ring can forget the commit | A forced epoch and the end of a recovery fail every unclosed cut-off | No further state |
| A value that gets `CONFLICT` never enters | An incoming one does not. A stored one that a majority's value after T replaces does. | It has already overwritten a lower, acknowledged version, so omitting it could break C2. |
| The value received first stays | The value of most homes, then the earlier one | The live records use the majority too. |

Further choices:

- **Closing in place** would save one copy of the memory. But a follower must then lower or remove its own entries, and is no source meanwhile, so a single lost disk could fail the cut-off.
- **Cut-offs change only in stable epochs**, because every epoch restarts the copies of a ring change. A change that lasts the hour before a daily cut-off makes it fail.
- **A scan instead of the highest time** cannot tell whether a home stored a later reading before it knew T: a newer write may replace that record before the scan reaches it. The bound costs one maximum
  for each logged record, in a loop that already stamps it.
- **The schedule's zone is text.** With a `ZoneId`, a client whose JDK lacks that zone could not have decoded the ring.
- **A cut-off's export omits tombstones**, and always puts its start and end marks on the same rows, so that two exports have the same lines.

## Measurements

`lumen-experiments/scripts/measure_cutoff`: 3 nodes with TLS and the load generator on 8 CPUs of an AMD EPYC machine, 16-byte values, batches of up to 256, logs on one virtual disk that other work
also used (mean commit 1.3 to 2.9 ms). Every meter reports each 15 s. Each row is one run, and no request failed in any.

| Build | Meters, writes/s | Write p99 in ms: no cut-off | scheduled | the 15 s after T | later | Closing | Live export |
|---|---|---|---|---|---|---|---|
| The first write after T takes the general path | 10 M, 667,000 | 13.8 | 13.1 | 4,395 | 3,492 | 15.1 s | 13.6 s |
| It stays in the fast path; with a profiler attached | 10 M, 667,000 | 12.3 | 12.4 | 434 | 16.7 | 16.9 s | 8.7 s |
| No profiler; two transfers for each owner | 10 M, 667,000 | 16.4 | 16.2 | 74.3 | 12.5 | 15.8 s | 7.7 to 7.9 s |
| The same, closing under the load | 3.3 M, 222,000 | 30.5 | 31.1 | 38.7 | 43.8 | 11.2 s, p99 78.9 ms | 6.2 s |

Other changes of the write path and of scans landed between these runs. The last two closings include the command's start.

| Export of 10 M meters, twice | All | 5% by `--match '*[02468]0'` |
|---|---|---|
| Live | 7.9 and 7.7 s | 3.7 and 3.7 s |
| Cut-off | 4.8 and 5.3 s | 1.9 and 2.3 s |

**Missed goals.**

- The p99 across T is within twice its usual value at 222,000 writes/s on each node, but 4.5 times it at 667,000. The insertion into the open space takes 0.6 µs, mostly cache misses, and 55% of the event loop's samples.
  An untried remedy is to append the displaced records to one list for each partition, and to index them later. The cleaner would then have to wait for those lists.
- The closing takes 2.0 times as long as a live export, and 3 times as long as the cut-off's own. The second transfer for each owner gained less than the runs differ.
- An export of 5% takes 0.4 of a full one, not 0.2. The homes' part is 0.6 to 0.8 s; that export takes 2.2 s at 3.3 M meters too, so the rest is the command's start. Matching a glob's end without backtracking cut the
  homes' part from 1.7 s.

## Wrong guesses

- The general path was expected to suffice for one write of each meter. Its objects cost more cache misses than the insertion.
- The admission check first skipped members that gossip showed as `DOWN`, and so missed a node that had just restarted with less memory. It now asks all, and skips one that refuses the connection or is silent for 2 s.

## Limits

- [Two values of one version](../bugs/cutoffs/losing-value-entered-the-cutoff.md) and [a rolled-back disk](../bugs/cutoffs/closing-trusted-a-restarted-home.md) each leave a case that no home can observe.
- A closed cut-off is never dropped to make room, so it can keep a growing table from taking new keys.
