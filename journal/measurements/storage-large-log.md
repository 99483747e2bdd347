# A large log and a large table

Status: current for the commits that it names.

## Slow commits

Commits took 8 to 72 ms in earlier runs with a large log. The suspects were the log's size, first writes
to allocated blocks, and the device.

`lumen-experiments/storage/large-log.sh DIRECTORY 4`: three writers on one virtio disk with ext4, 4 GiB of
128 MiB files each, 733 MB/s together. The VM was shared; `fio` ran twice, and Lumen once.

| | Mean, ms | p99, ms |
|---|---|---|
| `fio`, synchronous direct writes of 1 MiB to allocated blocks | 3.2, 3.3 | 8.6, 6.4 |
| The same blocks again | 2.6, 2.9 | 7.0, 6.1 |
| Only 256 MiB for each writer | 3.1, 2.9 | 7.6, 4.1 |
| Lumen's commits at 1 M writes/s, while tables and logs first grow and its CPUs are saturated | 6.0 | |
| Lumen's commits afterwards | 1.9 | |

The size of the log has no effect, new blocks cost 15 to 25%, and Lumen's steady commits are no slower than
`fio`. But this load keeps the device busy for 3 of every 4.3 ms. A group commit holds what arrived during
the previous one, so it takes `latency / (1 - utilization)`: a device that is a third slower, or shared,
makes commits grow until flow control limits them. A large log was only a sign of a high write rate from
three or six nodes on one disk. That is an inference; the 72 ms did not recur here.

## CPU

`measure_one_machine standard:1000000:--warmup=42:--duration=50` (20 M meters, TLS, rotating pauses) on
tmpfs and a 32-core AMD EPYC VM, with async-profiler on all three nodes. "Before" is the same code with the
old repair and without the changes below. Nanoseconds per replica write, two alternating runs each:

| | Before | After |
|---|---|---|
| Repair ([background-budget.md](../decisions/background-budget.md)) | 124, 75 | 7, 4 |
| Cleaning | 42, 39 | 22, 22 |
| Table | 145, 137 | 121, 115 |
| Lookups | 39, 41 | 32, 30 |
| Copy to the log and checksum (unchanged) | 40, 40 | 35, 33 |
| Hashing and parsing (unchanged) | 80, 76 | 65, 63 |
| Thousands of writes per server CPU-second | 380, 464 | 568, 579 |

The unchanged rows fell by 15%, probably because repair no longer evicts the caches. So the table and the
lookups show no gain of their own here, and the table remains at twice its floor of 58 ns. A third pair
of runs had 116 and 142 s of steal time and failed requests: 369 and 169.

`AlternatingBenchmark` with 10 M keys, in one process; ns per overwrite with its share of reads and cleaning:

| Change, cumulatively | Five cycles |
|---|---|
| None | 275, 279, 266, 274, 266 |
| Cleaning and reads prefetch records, and the pages' buffer objects | 268, 267, 266, 262, 258 |
| A key's probe starts at a cache line, and searches one line at a time without branches | 264, 259, 262, 256, 251 |

With 5 M keys the second change gained nothing. Not built: a lowest commit number for each sub-table,
to skip sweeps. It skips nothing unless the log is a third of the live bytes longer.
