# One generation from a wrong clock made every backup unrestorable

Status: fixed.

**Found by** two independent testers (models); the other report was [`fast-clock-home-blocks-meter`](../versions/fast-clock-home-blocks-meter.md). One machine, whose clock was a year ahead, ran a node and a writer. That home stored the generation, and repair spread it.
The key was blocked for a year, and `import` rejected the whole export for that row.

**Cause.** A home's co-replicas could only raise its clock, because their clocks [were stale](../gateways/slow-clock-gateway-rejects-readings.md).

**Fix.** They are current now, so a home also limits its clock to a minute past the highest of the other racks. For clusters that already have such a key,
the row of an export is a conflict, and the other rows are imported. Other files are still rejected, because their writer can correct them.

**Tests.** `WriterTimeTest.homeWhoseClockIsAheadRefusesWhatTheOthersRefuse` and `ImportTimeTest.futureGenerationOfAnExportFailsOnlyItsRow`.

**Cost.** If all clocks step forward by minutes at once, writes with times get `OVERLOADED` until the next path check, a few seconds later.
The simulator's mirror target steps its clocks that way, and now waits for that check.
