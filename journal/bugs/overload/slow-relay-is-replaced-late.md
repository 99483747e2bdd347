# A slow relay was replaced only after 4 s, and writes failed

Status: fixed.

**Found by** `SlowRelayTest.senderThatHasStoppedReadingReplacesItsSlowRelay`, after the lease's datagrams had changed the simulator's random draws: 150 writes got `OVERLOADED`. It showed in 1 of 50 seeds, and in 0 of 64 on 0.4.0, whose rule is the same.

**Cause.** A relay is not replaced by a row that is saturated too. A replica set counted as saturated for 1 s after its queue had held a record older than 1 s. By the trace, the healthy next row kept doing so, probably from records that the slow relay had handed back, which are old when they arrive.

**Fix.** The next row is unfit only if one of its queues also waits now. In that seed, the p99 fell from 4.1 to 2.0 s, and no write failed.

**Test.** That one, unchanged.
