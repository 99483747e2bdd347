# Ordinary late packets raise two alerts

Status: open.

**Found by** an independent tester (a model). One `SUPERSEDED` write in each minute raised `LumenWritesSuperseded`, and two `STALE_GENERATION` in all raised `LumenStaleGenerations`.

**Cause, by reading.** Both rules test for any rate above 0, and cannot tell one blocked key from many late packets.

**Test.** `lumen-tests/open-bugs/late-packets-raise-alerts.py`, expected to fail. It covers the first alert.
