# `--time-format` blocked a meter whose counter has 13 digits

Status: fixed.

**Found by** an independent tester (a model). A meter's counter was 1000000000042. An import with `--time-format` replaced its reading with exit code 0, and every later reading was `SUPERSEDED`.

**Cause.** [The guard](time-format-backfill-blocks-meter.md) took every sequence from 10^12 on for Unix milliseconds, although the stored time contradicted that.

**Fix.** Such a sequence must also be within a day of the writer's time, or else within 366 days of the arrival. A record of release 0.1.0 has neither, so the row's time stands in.

**Cost.** A key whose latest reading arrived over a year late, without a time, is a conflict. A counter that equals a recent time in milliseconds still passes for one.

**Test.** Three cases of `ImportTimeTest.timeAsSequenceNeitherReplacesALaterReadingNorBlocksACounter` fail without the fix.
