# Closed event streams count against the limit of 4 filters for 15 s

Status: open.

**Found by** an independent tester (a model). A single viewer that opened another feeder's stream each second got 429 from the fifth on.

**Cause, by reading.** `HttpConnection.processInput` ignores the end of the input while it responds, and `SharedWatches.openViewer` counts filters without viewers.

**Test.** `lumen-tests/open-bugs/closed-streams-keep-filter-slots.py`, expected to fail.
