# A client hung for good after a short lack of heap

Status: fixed.

**Found by** an independent client tester (a model). After the application had filled its heap for 3 s, no call completed.

**Cause.** The failure handler allocated before it marked the worker as failed, so it failed too.

**Fix.** The handler repeats until the heap has room. Each call also checks whether Netty has ended one of the worker's two
threads by itself, and then fails and replaces the worker.

**Test.** `ClientWorkerTest`, with an error whose description throws `OutOfMemoryError` three times. It failed on 0beeb8a, and
passes now. The tester's script and its control each exited 0 in 3 of 3 runs.

**Remains.** By reading: a future whose own dependent stage hits the full heap can stay incomplete.
