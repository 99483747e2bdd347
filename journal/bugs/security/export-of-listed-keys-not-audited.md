# `export --keys` leaves no entry in the audit log

Status: fixed.

**Found by** an independent tester (a model). After an export of 20,000 records, the principal had only `auth` entries.

**Cause.** `KeyListSource` uses plain reads, which `FrameAudit` only counts.

**Fix.** The command reads one record of an export page after its first batch, and then once a minute. Homes of 0.4.0 log that too, so no new frame was needed.

**Test.** `AuditIT.logsAnExportOfListedKeys`. The tester's script passes.
