# `:batchPut` ignored `Lumen-Generation`, `Lumen-Time` and a query

Status: fixed.

**Found by** an independent tester (a model). A new meter's readings were acknowledged as `SUPERSEDED` in generation 0, and a stated time was replaced by the arrival time. `METER.MGET key CUTOFF t` returned the live reading.

**Cause.** Each handler refused unused input by itself, and `putBatch` called none of the three checks.

**Fix.** A `Route` lists the `Lumen-` headers that it reads. `Route.handleRequest` precedes every handler, and refuses any other such header, and the query of a write. The handlers' own checks are deleted.
A RESP read of several keys is refused if the word `CUTOFF` precedes a number or a date.

**Wrong guess.** The first version also refused `Lumen-Sequence` on a read. `AuditIT` sends it with every request, as a real client may, and nobody gains from that refusal. Reads accept the two version headers.

**Cost.** A batch that really has the key `CUTOFF` directly before a numeric key must change their order. A read still ignores unknown query parameters, such as a cache buster, unless they resemble `cutoff`.

**Tests.** `VersionRequestsTest.batchRefusesInputThatItWouldIgnore`, `VersionCommandsTest.readOfSeveralKeysDoesNotTakeACutoffForKeys`.
