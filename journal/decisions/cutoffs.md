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
| An abstaining home votes again after a copy from both others | It abstains for good, [unless it has no later reading](../bugs/cutoffs/corrected-clock-keeps-abstention.md) | It may have acknowledged a write whose second copy reaches the source only after the page. No fence bounds that delay. |
| Nodes durably refuse other attempts, because a forced ring can forget the commit | A forced epoch fails every unclosed cut-off | No further state |
| A value that gets `CONFLICT` never enters | An incoming one does not. A stored one that a majority's value after T replaces does. | It has already overwritten a lower, acknowledged version, so omitting it could break C2. |
| The value received first stays | The value of most homes, then the earlier one | The live records use the majority too. |

Further choices:

- **Closing in place** would save one copy of the memory. But a follower must then lower or remove its own entries, and is no source meanwhile, so a single lost disk could fail the cut-off.
- **Cut-offs change only in stable epochs**, because every epoch restarts the copies of a ring change. So a daily cut-off is [listed 36 hours ahead](../bugs/cutoffs/late-listing-lost-the-daily-cutoff.md).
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

These runs missed three goals: p99 across T, the closing and the export of 5%.

## The latency across T

The loop was 31% busy before T and 59% after it; the insertion took 0.46 µs for each write. That alone kept p99 at 12 to 37 ms. The damage came in the first 3 s: the write path was deoptimized,
because no branch of the rule had ever been taken, while 16,384 small indexes grew. The limit is one sequential copy of the record and one into the log.

The same load and CPUs as above, on a busier machine. Each row is one run, with up to 1.4% steal time unless stated. No request failed.

| Build | Write p99 in ms: no cut-off | the 15 s after T | Ratio |
|---|---|---|---|
| 6d7011b8 | 12.6 | 124.5 | 9.9 |
| 5df5fec2, with a profiler | 14.5 | 549 | 38 |
| A prefill and the AOT training, with a profiler | 16.8 | 652 | 39 |
| **The backlog and the AOT training** | 13.7 | 18.8 | 1.4 |
| The same, with 4.4% steal time | 16.3 | 25.2 | 1.5 |
| The same | 31.0, and 13.1 once scheduled | 14.5 | 1.1 of the lower |

- **The backlog** (`SpaceBacklog`) logs a displaced record at once, and queues it in chunks. A timer inserts 32 KiB each millisecond. A page waits until it is empty, and the cleaner inserts what it would overtake.
  Late writes are still inserted at once, because only the table can tell whether to log them. At first, a crash before the insertion could then leave a home with a later `SUPERSEDED` value of the same version, because a replay kept the last one. The log now marks such records as a merge, which replaces no other value.
- **The AOT training** takes a cut-off under load, so the profiles have those branches: the JVM's log then showed no deoptimization of the rule at T. The backlog's gain without it was not measured.
- **The prefill lost** (`lumen-experiments/patches/cutoff-prefill.patch`, on b384c8b7). It copied the live records in position order before T, so that the rule would only overwrite. That order saved
  nothing (0.5 µs with the scan), and in 21 s most copies were the very version that was later displaced. Such duplicates take the general path: 0.7 µs.

**With no open cut-off**, `AlternatingBenchmark` (2 M keys, 15 cycles, the log in memory) gave 285 and 287 ns for each overwrite. Two builds without the hook's checks and the highest time gave 291 and 286 ns.
No cluster was compared that way, nor with and without the new profiles.

## The first attempts at the closing and the export

| Build | Closing, s | Live export, s | Ratio |
|---|---|---|---|
| 6d7011b8 | 15.6; 20.3 | 8.7; 11.9 | 1.8; 1.7 |
| Pages list the later versions, which [exactness needs](../bugs/cutoffs/losing-value-entered-the-cutoff.md) | 20.5 | 10.3 | 2.0 |
| And four transfers for each owner, and insertion from native memory | 21.0 | 9.5 | 2.2 |
| And reused buffers, and hashes for those versions | 21.8; 23.0; 27.2 with 4.4% steal time | 11.0; 10.3; 9.1 to 10.8 | 2.0; 2.2; 2.7 |
| And two transfers again | 23.2; 20.4 | 10.3; 7.5 | 2.3; 2.7 |

**The closing** missed its goal of 2, and was slower than before. None of these changes gained more than the runs differ. Each loop is two thirds busy: 31% of that reads and sends pages, 24% inserts the result,
and 16% merges. Every key is read five times, sent four times and inserted three times. Untried: the homes compare a digest of their answers, and each builds the equal partitions locally.
Without writers' times, most partitions differ in a few keys around T, so that needs a comparison by key.

**An export of 5%** of a cut-off takes 1.5 to 2.1 s, against 4.5 to 7.3 s for all: about 0.33, not 0.2. It took 2.0 to 2.1 s against 4.5 to 4.8 s at 6d7011b8. The AOT training, the parser of one command and
matching without a copy of the key were measured only together. `lumen cutoff list`, which only starts and connects, takes 0.8 to 0.9 s of the 1.0 s that the goal allows. Each home needed 0.5 s to
visit its keys, and the new JVM spends 3.6 CPU-seconds compiling. A rare pattern is slower, because one thread searches for the two marked rows.

## The closing and the export in 0.4.0

`LUMEN_HOME=RELEASE lumen-experiments/scripts/measure_cutoff`, with 10 M meters and the setup above, on 8 reserved CPUs of a busy machine. The mean commit took 1.1 to 2.0 ms, and no request failed.
The rows are in the order of the runs, and each export ran twice. A ratio uses their mean. *After* is f6492eb3 without the later change of read hedging. The third run of 0f5d54da got no CPUs in time.

| Build | Steal time | Closing, s | Live export, s | Ratio (goal 2) | Cut-off export, s | 5% of it, s | Ratio (goal 0.2) | Write p99 in ms: no cut-off; across T |
|---|---|---|---|---|---|---|---|---|
| After | 0.1% | 15.2 | 7.8; 7.7 | 1.95 | 4.5; 4.7 | 1.56; 1.55 | 0.34 | 14.0; 16.4 |
| 0f5d54da | 2.1% | 23.7 | 9.6; 8.7 | 2.59 | 5.8; 6.6 | 1.75; 2.06 | 0.31 | 16.1; 70.2 |
| After | 1.0% | 16.7 | 9.1; 8.3 | 1.91 | 4.7; 4.4 | 1.62; 1.51 | 0.34 | 27.2; 16.1 |
| 0f5d54da | 3.9% | 20.8 | 9.3; 8.4 | 2.35 | 5.8; 5.3 | 1.78; 1.92 | 0.33 | 20.9; 60.4 |
| After | 1.4% | 16.9 | 9.1; 8.4 | 1.93 | 5.1; 4.8 | 1.71; 1.52 | 0.32 | 13.9; 21.8 |

**The closing** just meets its goal. Against the faster export of each run, the ratios are 1.97, 2.00 and 2.01. The old build had more steal time, which flatters the gain.
Four changes were measured only together. One node's event loop, from one profile of each build (24.9 and 16.4 s):

| Part | Before, s | After, s | Change |
|---|---|---|---|
| Inserting the result | 5.1 | 3.4 | A partition's index gets its final size at once, instead of growing eight times. |
| Reading pages | 4.6 | 3.8 | A page ends at a partition's start, so its limit comes from stored totals. |
| Merging | 2.8 | 0.8 | A record that equals the next one of the first page needs no hash. |
| Inserting the backlog | 1.5 | 0.5 | Its steps are eight times as large while a page waits. With the default delay of an hour, no backlog remains. |
| Network, TLS and the rest | 3.8 | 3.3 | |
| Idle, with the command's start | 7.1 | 4.6 | |

What remains is one thread for each node that visits 20 M records and inserts 10 M. The workers could do both, by partition.

**The export of 5%** still misses its goal. It now uses one client instead of four, which shortened it by about 0.3 s, and the full export by about 1 s; the steal time differed too.
The goal allows 0.95 s. An export of no key takes 0.84 s with one client: 0.45 s for the JVM and the parser, and the rest for TLS and the connection. Each home then needs 0.4 s to visit its keys.
So 0.2 needs a faster start *and* a parallel scan. The AOT cache lacks picocli, probably for its old class files. C1 alone, the parallel collector, a larger heap, no verification,
and a parallelism of 4 to 32 were each within the noise of 1.6 to 2.3 s.

**Unexplained:** the tarball of 0f5d54da had a p99 across T of 57 to 70 ms in three runs, from its first second, and the later ones 16 to 22 ms in four. These changes do not touch that path.
Each tarball has its own AOT training, so the goal for that p99 may depend on the training run.

## Wrong guesses

- The general path was expected to suffice for one write of each meter. Its objects cost more cache misses than the insertion.
- The insertion's cost was blamed for the p99 across T, but the latency of each second showed a recompilation.
- The admission check first skipped members that gossip showed as `DOWN`, and so missed a node that had just restarted with less memory. It now asks all, and skips one that refuses the connection or is silent for 2 s.

## Limits

- [Two values of one version](../bugs/cutoffs/losing-value-entered-the-cutoff.md) and [a rolled-back disk](../bugs/cutoffs/closing-trusted-a-restarted-home.md) each leave a case that no home can observe.
- A closed cut-off is never dropped to make room, so it can keep a growing table from taking new keys.
