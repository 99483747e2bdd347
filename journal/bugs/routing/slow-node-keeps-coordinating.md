# Senders keep a CPU-bound coordinator or relay, which sets their p99

Status: fixed.

**Found by** an independent tester (a model). Three slow nodes of 45 raised the write p99 from 104 ms to about 700 ms; with 0.3.0 it rose to 194 ms. With relays on 78 nodes (`small-fleet`), it tripled.

**Cause.** A home was late only against its own queue's mean, which follows a steady slowness. A sender also forgot a late home as soon as that had answered. The wait for a send interval counted as no lag, and one batch to a slow home delayed the next one to any home.

**Fix.** [Each home has a lateness](../../decisions/slow-homes.md), which `RoutePolicy` compares. A batch waits only for the interval of the home that it will go to.

**Test.** `SlowNodeLatencyTest`: direct and forwarding clients, gateways and relays, beside half of the CPU time and beside steal time. Its six cases fail without the fix, with 6 to 75 times the p99 of equal nodes. `SlowCoordinatorTest` has the first reproduction.
`small-fleet` passed in three of three runs. The script with 45 nodes passed on 6 shared CPUs, with 250 ms against 166; an earlier run found them too busy.
