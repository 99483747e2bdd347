# 700 clients that start at once in one JVM keep failing

**Open.**

**Found by** an independent stress tester (a model), with 75 nodes and a client JVM of 1.4 CPUs, which serves the same load after a ramp.

**Cause**, from the tester's reading. Each client processes its queues at a fixed tick while any request waits, and counts its own lag toward its
connect timeout and the homes' silence.

**Tried.** The fixes of [polls](bug-many-clients-cpu-bound-nodes.md) and [relays](bug-slow-rack-uplink-fails-requests.md) do not change it. Goodput was
15% before and after them, with 200,169 and 218,065 failures, in one run each on a busy machine.

**Not tried.** Sharing threads among the clients of a JVM, and discounting a client's own lag.

**Test.** `stress/new-clients-collapse` is expected to fail.
