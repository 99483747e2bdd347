# A copy showed no progress until a whole replica set was complete

Status: fixed.

Removing a node with 1.2 million meters showed "0 of 2,730 partitions done" for 69 of 77 s. The count was that of the
unfinished tasks, and a node's few tasks run concurrently and end together.

Keys are spread evenly over positions, so a pull's progress is the share of positions that have left its queues. That holds for
the digest descent of a catch-up too. A copy needs two sources, but only the first transfers records, so equal weights would
halve the first pass's speed. `PassWeights` weights the passes by the budget's costs: the mean record size and 64 bytes for the first, and 64
bytes for each other. The remaining time is extrapolated from the last 20 s, and is absent without progress.

One removal on 9 real nodes (small profile, 1.2 million values of 400 bytes, no load), as the page showed it:

| Second | 4 | 8 | 12 | 16 | 20 |
|---|---|---|---|---|---|
| Done | 7% | 29% | 50% | 71% | 95% |
| Estimate of the rest | none | 14 s | 10 s | 6 s | 1 s |

`CopyProgressTest` checks a catch-up, an eviction, a join and a removal. Its first version limited the receiver's link to 150 kB/s, at which
the catch-up, the join and the removal really stalled; the status showed that, with no estimate. That was a bug of the pulls, and is fixed.
