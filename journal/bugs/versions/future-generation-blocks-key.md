# A key with a future generation of release 0.4.0 could not be deleted

Status: fixed for a delete without a version; open for readings and the mirror.

**Found by** a review of the known issues. Under 0.4.0, [one fast clock](fast-clock-home-blocks-meter.md) could store a generation that is a year ahead.

**Cause.** A delete names the stored generation, and the router checked that against its clock like a caller's. The homes already limit only a generation above the stored one.

**Fix.** `deleteCurrent` skips the router's check. `LifeCycleTest.deletesAKeyWithAFutureGeneration` fails without that, on all three paths.

**What remains.** A reading with a correct generation is a lower version, so P5 forbids storing it: homes cannot tell the future generation from an acknowledged swap.
A writer that names the future generation is refused by its router (`LifeCycleTest.keyWithAFutureGenerationRefusesReadings`), and so is the mirror's
(`MirrorWriterTest.returnsAfterStoringAllButARefusedRecord`). Admitting those needs a read before the check, and would still fail at a second site that lacks the key. It was not built.
