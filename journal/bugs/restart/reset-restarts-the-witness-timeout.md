# A connection reset restarts the timeout for a missing witness

Status: open.

**Found by** seed 130492 at 0f35e788 (`AVAILABILITY`). A joining node restarted while one of its witnesses had lost its disk. Its connections were reset 1.98 s later, and were back after 40 ms.
One tick fell into that gap, so the node began its 2 s wait again. An old home was then killed, the joint quorum needed the new one, and writes got `UNAVAILABLE` 3.4 s after the restart. Nothing was lost.

**Cause.** `StartupCheck.pollWitnesses` clears every witness's timer when no home is connected, because the node may be cut off, and must not then give up a witness that knows of a rollback.
A temporary log showed the timer at 1,998 ms, and then at 0.

**Not changed.** A remedy would stop the timers during such a gap instead of clearing them. It needs an argument that many short connections give a witness enough time to answer, and the code was frozen for 0.4.0.
The checker is unchanged too, so this seed fails at that commit.

**Test.** `OpenBugsTest.connectionResetRestartsTheWitnessTimeout`, expected to fail.
