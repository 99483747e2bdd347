# One slow replica set blocked a client's writes to the others

Status: open in part; the [known issues](../../../docs/known-issues.md) have what remains.

**Partly fixed.** The producer blocks once, at the start of the fault. That part has no fix that is safer than the bug.

**Found by** a design review (a model), from reading.

**How it showed.** A simulated producer sent 120 MB/s to a set with disks of 1 MB/s, and blocked for its other keys too, again and again.

**Cause.** A queue shed records only while its first one had waited for 45% of the timeout, and most queues had sent in the last second.

- A fast producer fills the memory in 0.3 s, so those records also expire together. The next ones had to wait for 45% again, and meanwhile no other queue had anything to send.
- The held writes of overlapping calls are in no queue, so they were neither counted nor refused.
- Each I/O thread of a Java client compared its own bytes with the limit that all of them share. This one is from reading, and has only a unit test.

**Fix.** For one timeout after a batch has expired unsent, its queue needs no wait to shed. It keeps half of its router's share of the memory, or what it can send in time if
that is more. Held writes count, and are refused before they join a chain, which would retain their requests. So the new rule refuses nothing until the set has failed a request anyway.

| Keys of the slow set | The producer's delays of over 0.4 s within 15 s, before | After |
|---|---|---|
| All different | 3.3, 3.2, 1.5, 1.8, 0.5 | 3.3 |
| 200 | 4.4, 3.3, 3.3, 3.1 | 3.6 |
| 1 | 3.5, 3.2, 0.4, 0.8, 0.7 | 3.5 |

**Failed.** Shedding after 8% of the timeout, by the rate during that wait. An independent tester (a model) showed `short-stall-sheds-blocking-producer`: each stall of 1.5 to 2 s
gave 3,300 to 8,400 `OVERLOADED`, where every write had been saved before. It was undone. That script passes with the present fix.

**What remains.** The first delay. Once the memory is full, the client must block or refuse. A set that is slow for 2 s blocks this producer for 1.4 s, and saves every write.
For those 2 s, a lasting slowdown is the same execution. So a rule that ends the delay within the 1 s of `OpenBugsTest.slowReplicaSetBlocksProducer` refuses writes that succeed today.
A set that drains the whole memory within three quarters of the timeout expires nothing, and sets the producer's pace.

**Cost.** The slow set's writes are refused at once instead of after a wait, so a producer that retries without a delay makes more calls.

**Test.** `BlockedProducerTest`, and `BacklogTest.queueWithExpiredWritesKeepsHalfOfItsRoutersShare`.
