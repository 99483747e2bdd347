# `remove` returned while only two copies existed

Status: fixed.

**Found by:** two independent testers (models), of the core and of the operator's tools.

**Symptom.** With a node of another rack down, `remove` printed "Removed" and exited with 0. The manual then says to delete the directory.

**Cause.** The command waited only for the final epoch, which needs no report from the unchanged homes.

**Fix.** After the final epoch, the command asks each home of the removed node's partitions whether it votes, and waits for those that do not.
Its message says that the removal is final. Other partitions are not checked, so dead nodes can be removed one after another: two dead nodes
that share a partition leave it without a quorum, and could not be removed before either.

**Cost.** A repeated command no longer knows the partitions, and waits for the homes of all. The command line must reach those homes.

**Tests.** `CommandLineIT.removalSucceedsOnlyWithThreeCopies`.

**On processes.** Both testers' scripts and one control exited with 0, once each. The new test was not run on the old code.
