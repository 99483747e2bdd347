# Ordinary late packets raise two alerts

Status: fixed.

**Found by** an independent tester (a model). One `SUPERSEDED` write in each minute raised `LumenWritesSuperseded`, and two `STALE_GENERATION` in all raised `LumenStaleGenerations`.

**Cause.** Both rules test for any rate above 0, and cannot tell one blocked key from many late packets.

**Fix.** A threshold would hide one blocked meter among millions. A home now counts the readings that it rejects for a stored one that is over an hour older (`BlockedWrites`), and both rules use that count.
A late packet never counts while its meter keeps reporting.

**Cost.** The alerts come an hour later. A second writer with an old generation, beside one whose readings are stored, raises none.

**Test.** `StoredLifeCycleTest.countsTheReadingsOfABlockedMeterButNoLatePacket`, and `alerts-test.yml` with Prometheus's own evaluator.
