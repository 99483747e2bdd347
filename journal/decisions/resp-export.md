# Export and import

Status: current.

**Problem.** An export should reach 1 M records/s on 9 nodes with write p99 under 25 ms, round-trip
any bytes, and be safe to open in a spreadsheet.

## Speed

`lumen export /dev/null --json` on 9 nodes with 5 M records of 200 random bytes. The machine was a
shared 32-core AMD EPYC VM, overloaded by other work, so **neither target is shown to be met**. CPU
time includes the start of the client's JVM and its compiler.

| Version | Load average | Seconds | Client user CPU-seconds | Server CPU-seconds |
|---|---|---|---|---|
| First: a map of key objects, one client | 140-151 | 31.0, 23.5, 28.2 | 17.3, 17.2, 17.1 | 18.5, 17.8, 18.3 |
| `KeyUnion`, and the retry timer no longer holds the page (alternating with the first) | 141-156 | 30.9, 27.0, 24.8 | 15.5, 14.3, 15.1 | 21.0, 17.1, 16.9 |
| The same, later, after a restart | 106-116 | 21.2, 17.3, 16.5, 16.6 | 15.0, 14.6, 14.7, 13.8 | 41.2, 24.8, 23.7, 17.6 |
| With prefetching in the server's listing (dropped) | 118-127 | 18.8, 18.2, 22.7, 20.0 | 15.5, 14.6, 14.7, 15.2 | 37.0, 22.3, 21.7, 17.9 |
| Four clients | 97 | 9.1; 10.5 to a CSV file | 16.7, 16.9 | 15.1, 13.6 |

- `KeyUnion` saves 13% of the client's CPU. The timer had kept each page reachable for a second.
- After that, the client's one I/O thread still took 1.0 µs per record, a ceiling of 1 M records/s.
  With four clients the export ran about twice as fast, at 550 k records/s; the load fell too.
- **Wrong guess.** A quarter of a node's samples were cache misses on record headers while listing
  keys, so the listing loaded 32 headers ahead. Server CPU did not change measurably.
- At 1 M records/s an export would take about 4 client cores and 0.3 core per node (extrapolated).

With `lumen bench --meters 200000 --write-rate 81000 --warmup 5 --duration 8`, write p99 was 145 ms
without an export and 725 ms with one (one run each, load average 99). The baseline alone is six
times the target, so this mostly measures the shortage of cores. An export does not pace itself; if
p99 rises on a quiet machine too, smaller pages and a lower `--parallelism` come first.

An import of the same records took 28 s, its checking pass included (one run).

## Format

| Option | Verdict |
|---|---|
| Base64 for every value | Safe, but unreadable, and a hand-written file would need it too. |
| A prefix in the cell, such as `base64:` | A user's text with that prefix would be misread silently. |
| **An encoding column** | A file without the column is literal text. Chosen. |

A property test, that no cell starts a formula under any delimiter, found that base64 itself can
start with `+`. Such cells now get an apostrophe too. Text such as `007` stays literal by default,
because programs read exports more often than spreadsheets do; `--spreadsheet` protects it.

Import was tried on 103 generated variants of two small files. One was misread silently: a row of
totals, which is also a valid record. Sequences such as `4.1E+01` are rejected on purpose, because a
spreadsheet writes that form after it has rounded the number.

A strict decoder reports invalid bytes a buffer ahead of the parser, and so on the wrong line. The
decoder therefore inserts an unpaired surrogate, and the cell that holds it is rejected.

## On an idle machine

On an 8-core VM with nothing else, the figures were over 1 M records/s alone,
and a write p99 under 25 ms at `--parallelism 4`, but not both at once, because exporter, load generator
and nodes together need more than 8 cores. To a file on that VM's disk it ran at 0.50 and 0.63 M records/s.

On 32 idle cores both hold at once with the default settings; the table below has the figures. Loading 64
record headers ahead in scans, which was done for repair, did not make the export faster (1.19 to 1.37 M
records/s before, once warm, and 1.07 to 1.36 M after). The other load's p99 went from 16.9 to 15.4 ms.

`lumen-experiments/scripts/measure_export` exports 10 M records of 200 bytes from 9 nodes, again and again,
as CSV into a pipe, beside 81,000 writes/s. Three runs at commit `87592a2`, with everything on one
otherwise idle 32-core AMD EPYC VM; the rates include the command's start:

| `--parallelism` | Records/s | Write p99 of the other load |
|---|---|---|
| 16 (the default) | 1.07 to 1.36 M | 15.3 to 15.9 ms |
| 8 | 0.92 to 1.15 M | 14.5 to 14.9 ms |

At full speed, the export takes about three cores.
