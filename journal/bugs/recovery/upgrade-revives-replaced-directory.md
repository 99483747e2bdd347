# A directory that was replaced under 0.1.0 displaced its successor

Status: fixed.

**Found by:** an independent tester of the operator's tools (a model).

**Symptom.** After the upgrade, the old machine started while its successor was stopped. It replaced the successor, which then exited for good.

**Cause.** Rings of 0.1.0 keep no replaced members, so the old disk counted as a new replacement.

**Fix.** A disk that is a member of its stored ring refuses a later ring that has it neither as a member nor as a former one, and that gives its name to
another disk. It exits as replaced. A replacement that was proposed for it meanwhile is aborted.

**Tests.** `ReplacedDiskTest.diskStopsAlthoughRingOfFirstReleaseOmitsItsReplacement`.

**On processes.** The tester's script exited with 0, once.
