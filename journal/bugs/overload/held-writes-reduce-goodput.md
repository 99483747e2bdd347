# Held writes reduced goodput and passed their deadline

Status: fixed.

**Fixed** before any release. **Found by** the developer of [the order of writes](../gateways/false-superseded-in-pipeline.md) (a model): on an intermediate commit,
simulator seed 6 violated `GOODPUT`, with 2,542 of 7,298 possible writes. Its replay also showed a p99 latency of 7.5 s, for a timeout of 5 s.

**Cause.** A queue assumes that its records arrive in the order of their deadlines: only neighbours with close deadlines share a batch, and only the first batch expires.
A released write went to the tail with its old deadline. It ended the open batch, and waited for the whole queue a second time.

**Fix.** `UnsentBatches` inserts the writes of a `WriteChain` by deadline, into an existing batch if one accepts them. A chain releases the same writes as before.

**Cost.** A scan of the queue's later batches for each released write; not measured. More writes are sent close to their deadline, so at the start of an overload
some get `TIMEOUT` instead of `OVERLOADED`: about 600 in the test, where none did before.

**Test.** `HeldWriteLoadTest` sends four times the capacity of 2,000 writes/s, for 500 keys, through one gateway. It fails without the fix. Its scenario with seeds 1 to 6:

| Router | Writes/s, one gateway | Three gateways | p99 latency |
|---|---|---|---|
| Without the order of writes | 587 to 775 | 525 to 865 | 4.9 to 5.0 s |
| Before the fix | 588 to 719 | 979 to 1,111 | 5.8 to 6.9 s |
| After the fix | 925 to 1,104 | 1,059 to 1,327 | 4.8 to 5.2 s |

The rest of the capacity is a known issue, `OpenBugsTest.manySendersReduceGoodputOfSlowHome`. The fix reorders seed 6, so it was also enabled only for that seed's load phase
on the intermediate commit. The phase then had the same conditions, and passed. Seeds 1 to 300 passed with the fix.

**Not changed.** By reading, `Dispatcher.isCongested` ignores the queues of relayed writes, so the chains' read budget does not apply on that path. [Both are now deleted](repeated-keys-overload-burst.md).
