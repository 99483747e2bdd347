# Where the time goes, on separate machines

Status: current.

## Questions, written before the runs

One machine cannot answer these: it has 32 cores, 125 GB, one disk and no real packets.

1. Does one replica set of the national fleet hold its share, and twice that, with one node on each machine? Three 8-core machines at 830,000 writes/s, and three 4-core machines at 415,000.
2. Do relays or paced forwarding win on 300 one-core machines, with 200 and 1,000 clients ([the procedure](../decisions/relays.md#the-comparison-with-paced-forwarding))?
3. If the first holds: where does the time of the whole national fleet go, in the steady state and in each recovery, and why are the last machines last? 60 machines with 4 cores.
