# A silent listing omitted a key because of a write that was never durable

Status: fixed.

**Found by** an independent tester (a model). With stalled disks, a new reading removed its key from listings and counts. After a crash the key was silent again.

**Cause.** `SilentLister` waited only for the commits of the versions that it listed. An omission is an answer too.

**Fix.** The reply waits for the commit that was open at its last step.

**Cost.** On a node with writes, each reply waits for up to one commit. With two stalled disks, a listing times out, as a read does. So the tester's script was adapted to accept `TIMEOUT` while the disks are stalled; any answer must still equal that after the crash.

**Test.** `LifeCycleTest.listingOmitsNoKeyForAVersionThatIsNotDurable`.
