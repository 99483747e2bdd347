# A sealed reset erased a write that overlapped it

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent tester of upgrades and backups (a model). With no fault, `METER.RESET KEY 0:5` and a concurrent sequence 6 got `OK` and `SAVED`, and 35 of 2,000
keys were then empty. The same cause showed in an import (`import-erases-saved-write`) and after a timed-out reset
(`timed-out-reset-erases-later-write`). It was a gap in [the seal](timed-out-reset-erases-saved-writes.md).

**Cause.** A read returns a version once its write-back is acknowledged, and `SUPERSEDED` counted as that. This is right within a generation: a later seal knows
the higher version. But a reset's marker also superseded it, although the homes that chose the reset never saw it. The read then returned a version
that was on one home only, and `Restamper` took the write for a saved duplicate.

**Fix.** From feature level 3, a home in a later generation gives a write-back no vote, and the read is repeated.

Repeating the read after any `SUPERSEDED` needs no change in the homes, but could starve the reads of a hot key.

**Places checked.** A client's write already got a mismatch. The proposer's own write-back may be overtaken by a further reset, and counts that as done. Scans and
lists return records only through reads.

**Test.** `ResetSealTest.readReturnsNoVersionThatAResetOvertook` fails without the fix, and passes with it. `reset-erases-overlapping-write` and its control each passed
3 of 3 runs. The two rarer scripts were not rerun.
