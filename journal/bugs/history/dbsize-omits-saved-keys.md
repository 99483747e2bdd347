# `DBSIZE` omitted saved keys after a partition

Status: fixed.

**Found by** an independent tester (a model). After a partition of 5 s had healed, `DBSIZE` was 1 instead of 3,000 for 17 s.

**Cause.** One home counted each replica set, in a status survey. A home is healthy as soon as it is reachable, whatever it has missed.

**Fix.** A quorum counts (`KeyCountPass`). Each home keeps, for each partition, the number of keys with a reading and the sum of their hashes. If a quorum has equal totals, its highest version of each key
is a reading exactly if that key is counted. Versions are no part of the totals, so overwrites cause no disagreement, and the fast path of an overwrite is unchanged.
Partitions that differ are asked of each other pair of homes, so one outdated or full home costs no listing. The rest are listed as in a scan, and the keys that differ are read.
Below feature level 5, all partitions are listed. A count that takes over 5 s is `TIMEOUT`.

Rejected by reasoning: the median of three counts omits keys when each home has missed different ones, and `CountingPass` lists every partition that is being overwritten.

**Test.** `ExactKeyCountTest`. In a quarter of the seeds, `OutageTraffic` also checks counts of single partitions against the acknowledged writes and deletes.
They detect the mutation `KEY_COUNT_WITHOUT_AGREEMENT`, but only since a count follows each change at once: 40 seeds with periodic counts missed it.
The counts were also right through the upgraded nodes at each step of an upgrade from 0.4.0, just after a partition. `KeyCountTest` required a refusal while all homes are full; it now requires the exact count.

**Cost.** Three nodes on a machine that other work overloaded, three alternating runs; the range of their medians, in ms:

| `DBSIZE` | Before | After |
|---|---|---|
| 1,000 keys | 1.2 to 5.3 | 0.7 to 1.3 |
| 2 M keys | 1.0 to 3.9 | 1.9 to 3.0 |
| During a load of new keys, up to 0.4 M | 7.7 to 15 | 19 to 27 |
| 2 M keys under overwrites, one home paused | 610 to 616, with 2 errors in each run | 13 to 17, with none |

A large table is `TIMEOUT` if millions of its keys must be listed: during an upgrade, or while no two homes agree, as in a fast import. That threshold was not measured.
The sum is of unkeyed 64-bit hashes, so keys that were crafted to collide could hide a difference until repair. The totals of the status and the metrics are still one home's, and so an estimate.

## What remains

Neither was attempted beyond reading.

| Bug | Expected-to-fail test of `ExactKeyCountTest` | Why it stays |
|---|---|---|
| Three keys with one hash, of which each home has missed another, count as 2. | `omitsAKeyIfEachHomeHasMissedAnotherOneOfEqualHashes` | Mixing a secret into the key hash does not help, because the keys' hashes are equal. A keyed hash of the key's bytes would run for every new key and in every replay, which starts before a node knows its cluster. |
| The gossiped total is 10 of 110 keys. | `gossipedTotalOmitsTheKeysThatTheCountingHomeHasMissed` | Each survey would need a quorum's count. That lists keys while homes differ, and fails without a quorum, which is when an operator needs the status. |
