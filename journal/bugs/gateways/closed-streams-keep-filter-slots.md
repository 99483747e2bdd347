# Closed event streams count against the limit of 4 filters for 15 s

Status: fixed.

**Found by** an independent tester (a model). A single viewer that opened another feeder's stream each second got 429 from the fifth on.

**Cause.** `HttpConnection.processInput` ignores the end of the input while it responds, and `SharedWatches.openViewer` counts filters without viewers.

**Fix.** A stream ends with its client's input, and a watch with its last viewer, unless a refresh is running. It frees its set at once, so that changing filters cannot exceed the memory.

**Test.** `StreamedResponseTest.endsWhenTheClientCloses` and `SlowViewerTest.closedViewerFreesItsFilterAtOnce`. The tester's script passes.
