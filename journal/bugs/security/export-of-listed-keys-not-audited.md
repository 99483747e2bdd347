# `export --keys` leaves no entry in the audit log

Status: open.

**Found by** an independent tester (a model). After an export of 20,000 records, the principal had only `auth` entries.

**Cause, by reading.** `KeyListSource` uses plain reads, which `FrameAudit` only counts.

**Test.** `lumen-tests/open-bugs/export-of-listed-keys-not-audited.py`, expected to fail.
