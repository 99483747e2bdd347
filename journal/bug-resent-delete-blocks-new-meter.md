# A resent delete erases the new meter's reading after a reset

**Open.** It is a remaining case of [the resent pipeline](bug-resent-pipeline-deletes-new-reading.md).

**Found by** an independent tester of the reset fixes (a model). The pipeline `METER.DELETE k 9000`, `METER.RESET k 0:9000:deleted`,
`METER.PUT k 1 new` is sent twice, as a client library does after a lost connection. The key becomes `1:9000:deleted`, the second reset gets
`ERR`, the saved reading is erased, and the new meter gets `SUPERSEDED` up to 9000: 3 of 3 runs.

**Cause**, from the tester's reading. `Backend.deleteKey` is a plain write, so `Restamper` gives the tombstone the current generation.

**Suggested remedy**, not tried. Accept a version (`0:9000`) in `METER.DELETE` and HTTP `DELETE`, write the tombstone in that generation, and
require the version for a key that has been reset.

**Test.** `history/resent-delete-blocks-new-meter` is expected to fail. Its mode is `race`, because it has had too few runs to count as certain.
