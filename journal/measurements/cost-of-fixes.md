# What the correctness fixes cost on the hot path

Status: current for the commits that it names.

RAM_DISK_GIB=16 lumen-experiments/scripts/with_ram_disk lumen-experiments/scripts/measure_one_machine steady:27000 heavy:1000000

Three nodes with TLS on an otherwise idle 32-core AMD EPYC virtual machine, with the log in memory. Commits 0beeb8a and e883e90 alternated, three runs
each. No request failed. The cases are short (5 and 12 s after the warm-up), and measure all fixes together, in a stable ring with no reset.

| Case | Figure | 0beeb8a | e883e90 |
|---|---|---|---|
| 27,000 writes/s | Writes per server CPU-second, thousands | 27.2, 35.8, 34.1 | 24.2, 31.8, 25.7 |
| | Write p50, ms | 1.74, 1.59, 1.50 | 1.63, 1.84, 1.46 |
| | Write p99, ms | 5.57, 4.19, 4.01 | 4.45, 4.93, 3.89 |
| 1 M writes/s | Writes per server CPU-second, thousands | 512, 640, 631 | 557, 610, 620 |
| | Write p50, ms | 6.43, 6.37, 6.43 | 6.82, 6.53, 6.46 |
| | Write p99, ms | 10.2, 9.9, 10.1 | 11.1, 10.1, 10.1 |
| | Share that the third replica received | 0.998, 1, 1 | 0.983, 1, 1 |

At the low rate, each pair of runs needed 12 to 33% more server CPU. The stat after each commit is a suspect, but no fix was measured by itself. At the
high rate the difference is within the spread. The runs ended before the first keyed repair round.

## With the order of one key's writes

The same method, with the cases `heavy:1000000 resp:300000`, on 0beeb8a and d7254e3b. In the first pair of runs, the host withheld much of the CPU time: 0beeb8a
failed 8.6 M requests, and d7254e3b 243,000 in a warm-up. The other runs had no error.

| Case | Figure | 0beeb8a | d7254e3b |
|---|---|---|---|
| Java, 1 M writes/s | Writes per server CPU-second, thousands | 196, 531, 562 | 429, 573, 510 |
| | Write p50, ms | 5,014, 6.6, 7.0 | 60, 12.2, 12.7 |
| | Write p99, ms | 10,350, 11.1, 12.8 | 766, 18.8, 22.7 |
| RESP, 300,000 writes/s | Writes per server CPU-second, thousands | 124, 180, 174 | 125, 154, 180 |
| | Write p50, ms | 1,319, 5.8, 5.9 | 16.8, 9.2, 8.8 |
| | Write p99, ms | 5,014, 10.7, 10.8 | 67, 17.2, 17.9 |

The median write takes about 80% longer in Java, and 55% longer over RESP. The likely cause is the second round trip of a batch that repeats a hot key, but that fix was not
measured by itself.

## With the order of all writes of a Java client

The same cases on 0beeb8a and 04902763, with no error. The client's CPU includes the load generator.

| Case | Figure | 0beeb8a | 04902763 |
|---|---|---|---|
| Java, 1 M writes/s | Writes per server CPU-second, thousands | 520, 657, 568 | 503, 573, 599 |
| | Client cores | 2.22, 1.80, 2.07 | 2.94, 2.69, 2.49 |
| | Write p50, ms | 6.9, 6.2, 6.6 | 12.7, 12.2, 12.5 |
| | Write p99, ms | 12.0, 9.8, 10.2 | 20.0, 18.9, 18.2 |
| RESP, 300,000 writes/s | Writes per server CPU-second, thousands | 149, 190, 172 | 150, 173, 159 |
| | Write p50, ms | 7.8, 5.4, 5.6 | 9.4, 8.7, 8.7 |
| | Write p99, ms | 1,384, 8.8, 10.9 | 17.2, 12.1, 13.8 |

## Release 0.3.0

The same cases on 0beeb8a and 8dc6d6c6, with no error. The host withheld CPU time from the last two runs of 8dc6d6c6 (steal of up to 1.04 cores, against at most 0.02), so their CPU figures may be too high.

| Case | Figure | 0beeb8a | 8dc6d6c6 |
|---|---|---|---|
| Java, 1 M writes/s | Writes per server CPU-second, thousands | 571, 614, 567 | 526, 435, 388 |
| | Client cores | 2.67, 1.98, 2.11 | 2.83, 3.54, 5.14 |
| | Write p50, ms | 6.1, 6.4, 6.9 | 12.5, 13.8, 13.8 |
| | Write p99, ms | 9.6, 10.2, 10.8 | 20.0, 25.0, 25.6 |
| RESP, 300,000 writes/s | Writes per server CPU-second, thousands | 159, 180, 180 | 162, 122, 144 |
| | Write p50, ms | 6.6, 5.7, 5.8 | 8.8, 10.3, 9.6 |
| | Write p99, ms | 1,106, 9.4, 9.6 | 13.1, 20.9, 14.8 |

The changelog gives the medians.
