# A burst with many readings for each key gets needless errors

Status: fixed.

**Found by** an independent tester of the client and gateway fixes (a model). With a 100 ms fsync, 24 connections each sent 10,000 records, 20 to 40 for each key. That took 10 to 14 s,
and up to 12% got `OVERLOADED` or `TIMEOUT`. Before d7254e3b, all were saved in 2 to 4 s.

**Cause,** by reading. [The order of one key's writes](../gateways/false-superseded-in-pipeline.md) holds later writes until a read or a write of the key has ended. Under congestion,
`WriteSequencer` rations those reads, so a short chain sends one write for each round trip.

**Fix.** The read was only needed to bound the versions that were acknowledged before a held write's call. A write that its homes answer as `SAVED` proves the same
for every call before its first attempt. So it now *covers* those writes, and they leave together, with no read. A write that waited long for credit covers all that arrived meanwhile.

- A `SAVED` that the chain derived from `SUPERSEDED` covers nothing.
- Under congestion, a chain reads only after `SUPERSEDED` or `CONFLICT`, as in a replay, or from 64 held writes. The read budget is deleted.
- Congestion is that of any write queue, so it includes the relayed path.

**What failed.** At first a chain also read after `TIMEOUT`, a home's `OVERLOADED`, and the `SUPERSEDED` of an overtaken write. In twelve seeds of `HeldWriteLoadTest`'s scenario, that gave a mean of 912 writes/s,
against 1,015 before the fix and 1,105 without those reads.

**Cost.** One more call for each record of an attempt; not measured.

**Tests.** `WriteChainTest`, and `WriteOrderTest.congestedBurstOfRepeatedKeysIsAcknowledged`. `WriteOrderTest` now also requires `SAVED` at a one-way delay of 400 ms,
where 461 of 4,500 writes got `TIMEOUT`. The tester's script and its control passed three times each, at a load average near 100 on 32 cores. A round with repeated keys took 3.3 to 5.6 s,
and one with distinct keys in the same runs 3.0 to 4.8 s. The cold first round, which has distinct keys and is not checked, once had 6% `OVERLOADED`.
