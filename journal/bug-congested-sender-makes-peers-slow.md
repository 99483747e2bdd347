# A coordinator with a congested uplink makes healthy homes SLOW (open)

**Found by** an independent tester of the ring fixes (a model). All writes went through one of six nodes, whose uplink was limited to 4 Mbit/s. In 2 of 3 runs, two healthy nodes became `SLOW`, and
the limited one stayed `ALIVE`. No eviction was seen. With writes through all nodes, only the limited node was `SLOW`.

**Cause,** by reading. The sender's connections get unequal shares of its uplink. A home then misses copies that its co-replicas receive, and the sender's drop reports confirm that.

**Why it is open.** With one sender, those counts and reports are the same as for a home with a slow link of its own. Requiring a second sender would hide every such home in a cluster with one writer,
which `SlowStateLoadTest.homeIsSlowIfItsLinkDeliversCopiesButNoReports` forbids. A fix needs a bandwidth test from another peer, and was not attempted.

**Test.** `SlowStateLoadTest.congestedSenderMakesHealthyHomeSlow` passes while the bug exists. It limits one path: eight simulated runs with a limit on the whole uplink showed no verdict.
