# An import guessed the offset of a zone abbreviation

Status: fixed.

**Found by** an independent backup tester (a model). `CET` in July, `BST` and `IST` gave sequences that were 1 to 5.5 hours off.

**Cause.** The JDK maps an abbreviation to one region, and applies that region's offset on the date.

**Fix.** A time is refused unless its text has an offset or the ID of the zone that it was read as. `UTC` and `GMT` therefore
still work. `CET`, `EET`, `MET` and `WET` are region IDs too, and are refused in cells and in `--time-zone`.

**Test.** `TimeFormatTest.namesTheCauseOfARejection`. It failed on 0beeb8a, and passes now. The tester's script and its control
each exited 0 in 3 of 3 runs.
