# Restarting another node restarts a dead node's eviction delay

Status: open.

**Found by** an independent tester (a model). With three approved restarts of 3.5 s and a delay of 60 s, the eviction began after 200 s.

**Cause, by reading.** `EvictionPolicy.findDueMembers` restarts every delay at any sample with more than max(1, 5%) impaired members.

**Test.** `OpenRingBugsTest.otherRestartResetsEvictionDelay`, expected to fail.
