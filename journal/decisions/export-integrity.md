# Detecting a truncated export

Status: current.

## Problem

Release 0.1.0 imported an export that was truncated at a line end, or inside its last CSV value, with
exit code 0. The truncated value was stored, and the complete file then gave `CONFLICT`. The file must
remain one that ordinary CSV and JSON Lines readers take, one record to a row, and export must stream.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A trailer row or comment line | Other readers take it for a record, or fail on it. |
| A count in the header | It is unknown when a pipe starts. |
| A checksum file beside the export | It is lost in a pipe or a copy, and its absence proves nothing. |
| A mark in the first column | It identifies even a truncated header, but moves the columns that scripts select by index. |
| A checksum in each row | 9 bytes a row in CSV and 26 in JSON Lines, and it still needs an end mark. |
| **A last column with `start` and `end:COUNT:CHECKSUM`** | Chosen: 1 byte a row in CSV, and none in JSON Lines. |

Pages arrive in parallel, so the checksum is a sum, and the first record is withheld to become the last
row. The parser reads one row ahead, so a pipe never applies a truncated row.

Three prefixes hold no mark, and need their own rules: a header with no line end and a file of 0 bytes are
rejected, and an empty export is one complete line. The cost is that the empty JSON Lines export of 0.1.0
is rejected too. A 0.1.0 export that is truncated at a line end remains undetectable.

`--spreadsheet` exports are documented as editable, so their end mark has no totals.

## Totals rows

A label alone is not proof, because a sensor may be named `total`. A row is skipped only if its sequence
is also empty or the sum of those above. A labelled last row without that evidence is an error.

## Results

`ExportIntegrityTest` rejects every prefix of 30 random exports. Of 142 variants of a plain CSV file and two
exports, written as editors and spreadsheets save them, none was misread. An export that lost only its
last line end is rejected, on purpose: that is a truncation too.
