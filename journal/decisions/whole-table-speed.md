# The speed of import, verify and a count with no match

Status: current.

**Problem.** At 80 M records, release 0.3.0 imported 230,000 records/s, verified in 51 s and counted in 23 s. The goals were 4.3, 3.4 and 7.7 times that speed. **Import is at its goal, within the noise; the other two are missed.**

`RECORDS=30000000 measure_whole_table` on an otherwise idle 32-core AMD EPYC VM, with 3 TLS nodes and logs on its disk. The builds alternated; the old one ran twice. The first run of each had the most steal time.

| | 358eb0c | 0442bd9 | Ratio of the medians | Goal |
|---|---|---|---|---|
| `import` | 110.9, 102.5 s | 28.3, 25.7, 21.7 s | 4.2 | 4.3 |
| `verify --no-scrub` | 11.0, 9.4 s | 4.7, 4.5, 4.2 s | 2.3 | 3.4 |
| `silent --count`, no match | 3.4 to 4.6 s | 1.4 to 1.7 s | 2.5 | 7.7 |
| Write p99 of the whole load | 14.3, 8.3 ms | 23.2, 21.0, 20.7 ms | | |

That p99 includes the interval of 10 ms at which a node now commits a stream, which alone gives about 12 ms. 80 M records were not run.

**What stands in the way.** The command takes about 1 s to start and connect, measured with `lumen get`; the count's goal at this size is 0.5 s. A count with no match reads one header for each record,
and only a time in the index slot would avoid that. A page of `verify` has at most 8,192 records, with a fork and a join for each. Larger pages need a new frame type, because all homes must end a page alike.

| Change | Gain |
|---|---|
| `ParallelCsvParser` parses chunks on the assumption that each ends with a row and keeps the header, and falls back to one parser | Import of 10 M on 6 CPUs: 22.2 to 15.2 s, one run each. Both passes still take 1.1 µs of CPU for each row. |
| `ParallelScanner` forks a step to the node's workers | Count of 10 M at 300,000 writes/s on 8 CPUs: 0.94 to 0.65 s, and write p99 during back-to-back counts 26.3 to 15.3 ms, against 12.4 to 14.5 without. One run each. |
| The same for keyed digests, with a second comparison before a listing, and no wait for a commit | Verify in those runs: 15 to 3.6 s, and write p99 63 to 26.5 ms. Not measured apart. The run of 15 s did not end as equal, and its result was not printed; a fill can leave real differences. |
| The command line models only the named command | Not measured alone. Modelling all took 11% of the samples of `silent`. |

A wrong guess: the profile's 14% in `checkValidStateRaw` suggested one scope object for each buffer. They share one, so those samples are the cache misses of the loads before it.

## The first attempt

`measure_whole_table`: 3 TLS nodes and the command on 6 CPUs of a busy AMD EPYC VM, logs on its disk, 30 M records of 46 bytes, and 50,000 writes/s beside the last two.
Each build ran once. The times include 1.2 s for the start of the command. 80 M records were not run.

| | 358eb0c | Now | Now, after a fill through the Java API |
|---|---|---|---|
| `import` of a CSV export | 102.6 s | 53.6 s | |
| `verify --no-scrub` | 14.3 s | 12.6 s | 9.2 and 9.8 s |
| `silent --count`, no match | 4.4 and 4.7 s | 3.1 and 3.6 s | 2.2 to 3.3 s |
| Write p99 during those two | 18 ms | 40 ms | 37 ms |

With 10 M records, the import took 40.2 and 19.1 s, and `verify` 7.1 and 4.9 s. The old build's `verify` and count are 1.3 and 2.6 times as fast here as in the goals' run, for each record.

### Import

A file is parsed twice, because an invalid one must import nothing. One thread did both passes, at 1,580 ns for each row.

| Change | Gain |
|---|---|
| Numbers are parsed without a regular expression | Together: 1,580 to 1,240 ns of CPU for each row, of which 450 stay on the main thread |
| `RowPrefetcher` splits rows on a second thread | |
| No copy to trim a plain cell, or to check its encoding | Not measured alone |

Jackson's tokenizer then took one thread, and the conversion 80% of another.
Spooling the checked records would save a pass, but would put readings into a temporary directory that may be small or unprotected.

### Verify

One request of 8,192 records was in flight for each replica set, and its reply waited for a commit. Now a small ring is compared in 8 parts, and a home takes one such request in each turn of its event loop.
I expected the waits to be most of the time. But 8, 16 and 32 parts took 9.8, 10.0 and 9.9 s: the event loop is now saturated, at about 250 ns for each record, half of it in the keyed hash. That also doubles the writes' p99.

| Change | Keyed hash of 200-byte records, ns |
|---|---|
| Lost: copy each record to an array first | 320 to 410 before; 300 to 390 after |
| A visit prefetches the whole record | 330 to 420 before; 210 to 250 after |

The count is in [silent-counts.md](silent-counts.md).
