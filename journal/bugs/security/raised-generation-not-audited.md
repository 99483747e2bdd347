# A write that erases a reading by its generation is not audited

Status: open in part.

**Found by** an independent reviewer (a model), by reading. Any write token can raise a key's generation, which erases the reading, and refuses the meter's later ones.

**Cause.** `FrameAudit` logs only tombstones.

**Fix.** Only a home knows the stored generation. Its apply step now gives such a reading the result `RAISED`, and the home logs it. The table's fast path never took these records, so other writes cost no more.

**Failed first.** Logging with the connection's own audit missed forwarded writes: two nodes share one connection, and the side that opened it has none.

**What remains.** For a write that a gateway or a relay has forwarded, the entry names that node, and not the client's principal. That would need a further vote code, carried back through the router to each port.

**Test.** `AuditIT.logsAReadingThatErasesOneOfALowerGeneration`, whose forwarded case asserts the missing principal, and the model of `StoredLifeCycleTest`.
