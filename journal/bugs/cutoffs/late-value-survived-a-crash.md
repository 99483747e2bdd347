# A late value could replace the saved one in a cut-off after a crash

Status: fixed.

**Found by** the author (a model) of the background insertion, by reading, before any release.

**Cause.** A displaced reading waits in the backlog. A late write with another value for the same version was inserted and logged meanwhile, and a replay kept the last record of a version.

**Fix.** The log marks such records as a merge, and their replay replaces no other value. Letting the first record win everywhere would not do: the cleaner copies the winner to the end of the log.

**Test.** `KeySpacesTest.keepsAnAppendedValueThatAnotherOneOvertakes`, whose first case fails without the mark.
