# A batch of deletes or smaller values failed an open cut-off

Status: fixed.

With 3,000 values of 8,000 bytes, pipelined deletes after the cut-off's time made all three homes abstain
with "lacked the memory", at 3% of the memory limit.

Admission reserves log space for the incoming bytes only, but the open rule also logs the displaced
records. `KeySpaces.canJoinOpenCommit` was false when the preallocated segments were short, which is
transient, and an abstention is permanent. Now the commit waits for new segments if the file system has
the space, and the cause names the resource that was short. Test: `CutoffTest`.
