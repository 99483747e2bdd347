# A burst with many readings for each key gets needless errors (open)

**Found by** an independent tester of the client and gateway fixes (a model). With a 100 ms fsync, 24 connections each sent 10,000 records, 20 to 40 for each key. That took 10 to 14 s,
and up to 12% got `OVERLOADED` or `TIMEOUT`. Before d7254e3b, all were saved in 2 to 4 s.

**Cause,** by reading. [The order of one key's writes](bug-false-superseded-in-pipeline.md) holds later writes until a read or a write of the key has ended. Under congestion,
`WriteSequencer` rations those reads, so a short chain sends one write for each round trip.

**Why it is open.** No fix was tried yet. The ordering stays, because it removed a wrong answer.

**Test.** `gateway/repeated-keys-overload-burst` is expected to fail, as a race. It still showed the bug after 960e1288, in one run.
