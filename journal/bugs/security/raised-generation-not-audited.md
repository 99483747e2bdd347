# A write that erases a reading by its generation is not audited

Status: open.

**Found by** an independent reviewer (a model), by reading. Any write token can raise a key's generation, which erases the reading, and refuses the meter's later ones.

**Cause, by reading.** `FrameAudit` logs only tombstones.

**Test.** `lumen-tests/open-bugs/raised-generation-not-audited.py`, expected to fail.
