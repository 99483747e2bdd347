# Release 0.4.0 on the two fleets

Status: current.

## Questions, written before the runs

One machine cannot answer these: it has 32 cores, 125 GB, one disk, no real packets and no power cut.

1. A rehearsal on two replica sets of the national fleet: do the scripts work, and does a set hold twice its share with one machine down, and come back from a power cut? Neither has been run in this release.
2. The national fleet on the release's code, through every row of the target: a paused and a killed machine's keys, batches of all keys, 1,000 new clients, the surge and the power cut have not been run on it.
3. The brief's fleet on the release's code: 20 clients, the faults, the surge, RESP and the power cut have not been run since 0.2.0, and the cold start of 1,000 clients has changed. Does the late tail of 1,000 clients come from their hot keys?

## The rehearsal

Commit 0f5d54da on 6 servers and 8 load machines, each with 4 cores: 50 M meters and 830,000 writes/s. It took 17 core-hours. No answer was wrong.

| Phase | Result |
|---|---|
| The first minute | Write p99 of 20 to 30 ms on the median load machine |
| From second 59 | **Four of the six servers lost over 2 of their 4 cores to steal time**, and their commits took 10 to 16 ms. The load fell up to 25 s behind. A killed node voted after 70 s, a rack after 95 s, a lost disk after 109 s. |
| The rack's restart | 2.1 M errors. The schedule was wrong: the killed node of another rack did not vote yet, so its replica set had no quorum. All restarts are now in one rack. |
| 104 new clients with all keys | 761 errors, all on one load machine that was 3 s behind |
| Twice the load for 200 s with one machine down, on calmer hosts | No error; a p99 of about 35 ms in most seconds, and 0.75 cores a node |
| A power cut of all servers, with 16 M meters | They voted 14 to 24 s after their start, and every acknowledged write read back. |

With that much steal time, the worker threads waited for a CPU three times as long as they ran. Whether one thread would have done better there was not tested.
