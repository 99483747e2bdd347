# A file that ended in a repeated hour kept an older reading

Status: fixed.

A local time that a clock change repeats was read as the earlier instant. The second 02:15 was then superseded by the first 02:45, and the import exited with 0.

| Option | Result |
|---|---|
| Infer the offset from the order of the rows | Wrong for a descending file, and for one that has only the second hour. |
| Take the later instant | The first 02:45 then supersedes the second 02:15. |
| Reject the file | Every file that spans the clock change fails, although later readings make those rows irrelevant. |
| Write the earlier instant, and report it | A corrected file then conflicts with the value that was stored. |
| **Never write such a row** | After all other rows, it is superseded if the stored version is above its later instant, and otherwise a conflict. |

The import holds one such row for each key until its end.

Test: `ImportOrderTest.reportsTheRowsOfARepeatedHourUnlessALaterReadingExists`.
