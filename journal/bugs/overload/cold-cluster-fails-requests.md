# Cold processes with little CPU fail their first requests

Status: open.

**Open.**

**Found by** the developers' runs with 1,000 nodes, and again by an independent stress tester (a model).

**How it shows.** 75 new small nodes with TLS on 5 shared CPUs failed 109,000 and 179,000 requests of 8 clients in two runs, and then served the same load without a failure.

**Cause.** The CPUs are saturated by work that happens once. In seconds 3 to 20 of the first run, the event loops took about half of the nodes' CPU, the compiler over a quarter,
and handshakes up to a fifth. Goodput rose steadily, and new connections fell from 522 in the first sample to 21 in the last, so it is no collapse. The send margin, which
[was suspected](../../decisions/warm-start.md), is a small part: 85% of the failures were `TIMEOUT`, and 11% `OVERLOADED`.

**Why it stays.** Requests that exceed the CPU for 25 s cannot meet a deadline of 5 s. A warm-up before the first vote would move that work, but the small profile omits it
to stay within its memory, and the AOT cache [did not remove the errors](../../decisions/warm-start.md#hundreds-of-small-nodes-on-one-machine). No further fix was tried.

**Later.** [Compilation during the start](../../decisions/small-nodes-cold-start.md) made `races/cold-cluster-fails-requests` pass. Loads near the CPU limit [still fail](../../measurements/overload-after-the-router.md#release-040).

**Test.** `OpenOverloadBugsTest.coldNodesFailRequests`, in which a lower CPU share stands for the cold JVM.
