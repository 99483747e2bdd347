# `--time-format` blocked a meter whose counter has 13 digits

Status: fixed.

**Found by** an independent tester (a model). A meter's counter was 1000000000042. An import with `--time-format` replaced its reading with exit code 0, and every later reading was `SUPERSEDED`.

**Cause.** [The guard](time-format-backfill-blocks-meter.md) took every sequence from 10^12 on for Unix milliseconds, although the stored time contradicted that.

**Fix.** Such a sequence must also be within a day of the writer's time, or else within ten years of the row's. A year around the arrival was tried first, and refused a backfill of old readings (`BackupIT`).

**Cost.** A gap of over ten years is a conflict. Without a writer's time, a counter that equals a time of the last ten years still passes for one.

**Test.** Three cases of `ImportTimeTest.timeAsSequenceNeitherReplacesALaterReadingNorBlocksACounter` fail without the fix.
