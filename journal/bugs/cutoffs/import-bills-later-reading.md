# An imported reading from after a cut-off's time entered that cut-off

Status: fixed.

**Found by** two independent testers (models); the other report was `import-future-time-enters-cutoff`. A row whose time was ahead of the clock
was stored with the time of the import, and billed.

**Cause.** `--time-format` sent a restored receive time, which a home lowers to its clock. It also accepted a day's lead, so a wrong `--time-zone`
superseded hours of real readings.

**Fix.** The row's time is a writer's time, with its limit of 60 s. A `lumen_received_at` that is still up to 60 s ahead was one too, and is sent as one.
One that is further ahead is still lowered, so that every export imports.

**Tests.** `ImportTimeTest.timeFormatSendsAWriterTime`, `timeFormatRejectsATimeOverAMinuteAhead` and `restoredTimeThatIsStillAheadStaysAWriterTime`.
Three rows of `TimeFormatTest` had the limit of a day, and now have the stricter one.

**Cost.** 8 bytes for each such record, and feature level 4. A daily reading that is labelled with the end of its day imports only from then on;
the [earlier fix](../backup/future-time-blocks-key.md) had allowed for that.
