# The speed of import, verify and a count with no match

Status: current.

**Problem.** At 80 M records, release 0.3.0 imported 230,000 records/s, verified in 51 s and counted in 23 s. The goals were 4.3, 3.4 and 7.7 times that speed. **All three are missed.**

`measure_whole_table`: 3 TLS nodes and the command on 6 CPUs of a busy AMD EPYC VM, logs on its disk, 30 M records of 46 bytes, and 50,000 writes/s beside the last two.
Each build ran once. The times include 1.2 s for the start of the command. 80 M records were not run.

| | 358eb0c | Now | Now, after a fill through the Java API |
|---|---|---|---|
| `import` of a CSV export | 102.6 s | 53.6 s | |
| `verify --no-scrub` | 14.3 s | 12.6 s | 9.2 and 9.8 s |
| `silent --count`, no match | 4.4 and 4.7 s | 3.1 and 3.6 s | 2.2 to 3.3 s |
| Write p99 during those two | 18 ms | 40 ms | 37 ms |

With 10 M records, the import took 40.2 and 19.1 s, and `verify` 7.1 and 4.9 s. The old build's `verify` and count are 1.3 and 2.6 times as fast here as in the goals' run, for each record.

## Import

A file is parsed twice, because an invalid one must import nothing. One thread did both passes, at 1,580 ns for each row.

| Change | Gain |
|---|---|
| Numbers are parsed without a regular expression | Together: 1,580 to 1,240 ns of CPU for each row, of which 450 stay on the main thread |
| `RowPrefetcher` splits rows on a second thread | |
| No copy to trim a plain cell, or to check its encoding | Not measured alone |

Now Jackson's tokenizer takes one thread, and the conversion 80% of another. The next step is to parse chunks in parallel, which needs row boundaries that respect quotes, and the header in force at each.
Spooling the checked records would save a pass, but would put readings into a temporary directory that may be small or unprotected.

## Verify

One request of 8,192 records was in flight for each replica set, and its reply waited for a commit. Now a small ring is compared in 8 parts, and a home takes one such request in each turn of its event loop.
I expected the waits to be most of the time. But 8, 16 and 32 parts took 9.8, 10.0 and 9.9 s: the event loop is now saturated, at about 250 ns for each record, half of it in the keyed hash. That also doubles the writes' p99.

| Change | Keyed hash of 200-byte records, ns |
|---|---|
| Lost: copy each record to an array first | 320 to 410 before; 300 to 390 after |
| A visit prefetches the whole record | 330 to 420 before; 210 to 250 after |

More needs the node's worker threads, or a cheaper hash under a new frame type. Smaller pages should restore the p99. None of these was tried.

The count is in [silent-counts.md](silent-counts.md).
