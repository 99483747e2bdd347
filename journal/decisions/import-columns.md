# Importing files with columns of their own

Status: current.

No file that a utility exports has the columns `key`, `sequence` and `value`. The risk of options that select other
columns is a file that imports without an error and is wrong.

| Question | Choice | Why not the alternative |
|---|---|---|
| Where do the records begin, if all columns are numbered? | At the first line whose sequence has the right form | At the first valid one, `MM/dd` on a day-first file would skip every line up to the next first of a month. |
| Strict or smart date resolution? | Smart, with a check of the day | Strict rejects `24:00`, a common interval end. Smart alone makes 30 February the 28th. |
| `hh:mm` with no AM or PM | An error | The JDK resolves no time, which would have become midnight. |
| `="0042"` | The text `0042` | A spreadsheet saves it so, and the same meter would get two keys. |
| An export with these options | An error | Its encodings, tombstones and end mark would be ignored. |

Three sample files were checked in 163 variants of encoding, delimiter, line end, title rows and number format. Keys and
values are stored as they are written, so `90,000,001` is another key than `90000001`. A numbered column cannot notice
that one before it is missing. A file with only a header is rejected if the columns are numbered, because it looks like a
wrong pattern.
