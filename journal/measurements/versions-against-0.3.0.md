# Generations and the audit log against release 0.3.0

Status: current.

The question was whether the new versions, the majority rule and the audit log lower the main figure. No speed work had been done.

    lumen-experiments/scripts/with_ram_disk lumen-experiments/scripts/measure_one_machine standard:1000000

Three nodes and the client ran on an idle 32-vCPU EPYC VM, with TLS, defaults and the log in memory: 1 M writes/s to 20 M meters of generation 0, with rotating pauses, for 60 s after 120 s.
The two commits alternated. No run reported an error. The share of copies includes the paused node's, so it is below the 99.9% that an unpaused run needs.

| Commit | Writes per server CPU-second | Write p50, p99, ms | p99 of a paused node's writes | Commit latency, ms | Client cores | Copies received | Steal, s |
|---|---|---|---|---|---|---|---|
| 358eb0c | 528,200 | 13.0, 19.3 | 21.1 | 1.28 | 2.85 | 97.9% | 0.12 |
| 532888f3 | 581,900 | 12.7, 18.9 | 20.6 | 1.26 | 2.45 | 98.0% | 0.08 |
| 358eb0c | 491,200 | 13.3, 20.4 | 23.8 | 1.47 | 3.12 | 98.0% | 4.56 |
| 532888f3 | 503,000 | 13.1, 19.3 | 21.4 | 1.31 | 2.97 | 98.1% | 0.68 |
| 358eb0c | 480,500 | 13.4, 329.7 | 606.2 | 1.34 | 3.14 | 97.7% | 1.07 |
| 532888f3 | 524,300 | 13.0, 19.8 | 33.8 | 1.28 | 2.84 | 97.7% | 0.12 |

The medians are 491,200 and 524,300. The new one is inside the old range, so there is no measurable fall, and no proved gain. One run of each commit missed the 25 ms for a paused node.
A load with generations above 31 was not timed.
