# Release 0.4.0 on the two fleets

Status: current.

## Questions, written before the runs

One machine cannot answer these: it has 32 cores, 125 GB, one disk, no real packets and no power cut.

1. A rehearsal on two replica sets of the national fleet: do the scripts work, and does a set hold twice its share with one machine down, and come back from a power cut? Neither has been run in this release.
2. The national fleet on the release's code, through every row of the target: a paused and a killed machine's keys, batches of all keys, 1,000 new clients, the surge and the power cut have not been run on it.
3. The brief's fleet on the release's code: 20 clients, the faults, the surge, RESP and the power cut have not been run since 0.2.0, and the cold start of 1,000 clients has changed. Does the late tail of 1,000 clients come from their hot keys?
