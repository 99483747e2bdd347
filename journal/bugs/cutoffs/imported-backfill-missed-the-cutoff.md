# Late readings imported with `--time-format` missed the open cut-off

Status: fixed.

The row's time became only the sequence, so the reading had the import's clock as its time, and the cut-off
kept the earlier reading. The row's time is now also the reading's time (`CutoffIT`). A warning or another
option would have left a wrong bill as the default.
