# Machines that a recovery had given up served their old ring behind a TCP block

Status: fixed.

**Found by** an independent tester of the ring fixes (a model). Two of six nodes restarted with only UDP to the recovered cluster, while their third home was stopped.

**Cause.** Gossip showed them [a majority](isolated-minority-serves-old-ring.md), and also its later epoch. They could not fetch that ring, and the startup check ignored it.

**Fix.** A member is not verified while a heartbeat of the last 5 s has shown a later epoch, unless its sender's ring is abandoned.
A joiner is exempt, because it completes no quorum without two old homes. A first attempt included it, and failed a case of `ClientExecutionsTest` that needs such a joiner to be verified.

**Cost.** A restarted node does not vote while only unreachable nodes hold the latest ring, and their heartbeats arrive. Its activity says so.

**Test.** `StartupQuorumTest.homesThatMissedARecoveryDoNotVote` with `isOnlyTcpBlocked` fails without the fix.

**On processes.** The script that had shown the bug passed 2 of 2 runs, and its control 1 of 1.
