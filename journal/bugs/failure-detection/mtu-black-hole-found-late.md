# An MTU black hole can take longer than 14 s to detect

Status: open.

**Found by** an independent tester (a model). The node was still `ALIVE` after 21 s in 3 of 4 runs.

**Cause, by reading.** Each new connection resets `PeerPath.tcpFailureCount`.

**Test.** None. A script that dropped packets above 1,500 bytes found the node `SLOW` after 21 s in 3 of 3 runs, and the simulator has no MTU.
