# An imported time in the future blocked its key

Status: fixed. The limit has since [become a minute](../cutoffs/import-bills-later-reading.md).

With `--time-format`, the placeholder `9999-12-31`, or the year 99 with `yy`, became a sequence that superseded every later reading. The import exited with 0.

A time more than one day ahead is now an error, so the file imports nothing. That is the limit of generations, which the check applies too, with the line.
A notice was rejected, because the key would still be blocked. A limit of minutes was rejected, because a daily reading may be labelled with the end of its day;
so a wrong `--time-zone` can still supersede some hours of readings. Integer sequences have no unit, and so no limit. A home already limits a receive time to its clock.

Test: `TimeFormatTest.namesTheCauseOfARejection`.
