# A write that waited for feature level 4 was overtaken by later ones

Status: fixed.

**Found by** the simulator's upgrade seeds (seed 334, under a mutation that shifted the timing).

**Cause.** A router whose ring was below level 4 held a write with a large generation for 500 ms, to fetch a newer ring. It did so before the sequencer, so the same
client's later writes passed it, and it ended as `STALE_GENERATION`.

**Fix.** The wait is gone. A client refreshes its ring every second anyway, so such a write is refused at once. The Java client checks the level that all its workers know.
