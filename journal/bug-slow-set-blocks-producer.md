# One slow replica set blocked a client's writes to the others

**Open: the fix below was undone, with its tests.** An independent tester of it (a model) showed `short-stall-sheds-blocking-producer`: at 40 MB/s, each 1.5 to 2 s stall of two homes gave a blocking
producer 3,300 to 8,400 `OVERLOADED`, where every write had been saved before. The rate during any stall is about 0, so 0.4 s cannot tell a stall from a slow set. Errors in an ordinary stall
are worse than a delay. `OpenBugsTest.slowReplicaSetBlocksProducer` is restored unchanged.

**Found by** a design review (a model), from reading.

**How it showed.** A simulated producer sent 120 MB/s to a set with disks of 1 MB/s. It fell 2.0 s behind for its other keys too, and 3.3 s if
the set had been fast before.

**Cause.** A queue shed records only after a wait of 45% of the timeout, and by a rate that still included the time before the fault. The
client's memory was full sooner. Also, each I/O thread of a Java client compared its own bytes with the limit that all of them share, so a
client with several never shed.

**Fix.** Once three quarters of the memory are in use, a queue sheds after 8% of the timeout, by the rate at which it has drained during that
wait. The other conditions remain: most queues flow, this one holds more than is free, and it could not send its records in time. Each I/O
thread uses its share of the limit.

**Not kept.** A second decaying rate with a time constant of 100 ms. By calculation, a stall of 120 ms would make the slowest set of a bulk load
refuse records that it can store in time.

**Cost.** A set that stalls for 0.4 s, with most of a client's memory, now gets `OVERLOADED` instead of blocking the producer. With 32 MiB, more than 80 MB/s for
one set still block the client for the rest of those 0.4 s. A request of over a quarter of the limit can wait as long as before.

**What remains.** A client now holds the overlapping writes of one key outside the queues, so those are never shed. With one key, the producer
fell up to 6.7 s behind, and with 1,200 keys 8.9 s.

**Test.** `BlockedProducerTest`, two of whose cases failed without the fix when they had one key and a client held no writes, and `BacklogTest.routersOfOneClientShedAtTheirShareOfItsLimit`.
