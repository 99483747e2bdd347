# A pipelined read failed after a reset that had succeeded

Status: fixed. No release had it.

**Found by** seed 52 of the simulator, after the [fix of pipelined reads](pipelined-read-returns-superseded-write.md).

**Cause.** Another client's reading of the new generation superseded the reset's marker. The reply was `OK`, but the pipeline took it for a rejected write, read again, found its own later write, and failed the read.

**Fix.** The pipeline uses the outcome that it reports. If the first read missed the other reading, that reading was concurrent, so the reset and the read can both precede it. The checker is unchanged.

**Test.** `PipelineOrderTest.aReadAfterASupersededResetDoesNotFail`.
