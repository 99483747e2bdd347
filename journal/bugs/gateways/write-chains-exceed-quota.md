# The write quota did not count HTTP's objects for each record

Status: fixed.

**Found by** the developer of [the order of writes](false-superseded-in-pipeline.md) (a model), by reading: no quota counts a `WriteChain`.

**Symptom.** 64 HTTP clients sent batches of empty values, with each key twice, to a node with a heap of 150 MiB, whose co-replicas were paused for 3 s.
The node survived, but needed three full collections. Up to 57 MiB were live after them, for a write quota of about 6 MiB. With distinct keys it needed none.

**Cause.** RESP charges 64 bytes for each record besides its encoding. HTTP charged only the encoding, here under 30 bytes. A chain of two writes has an estimated 400.

**Fix.** Both use `RecordGateway.computeWriteBytes`. One more run, on a busier machine, had no full collection. The chains still have no charge of their own:
by that estimate they take up to about twice the charged bytes, and the resource plan allows for four times.

**Cost.** Fewer HTTP batches of short records are in flight together. The others wait.

**Test.** `RequestMemoryTest.chargesTheOverheadOfEachWrittenRecord` fails without the fix.

The Java client's `maxPendingBytes` counted no chain either, and [now does](../client/java-calls-overtake-each-other.md).
