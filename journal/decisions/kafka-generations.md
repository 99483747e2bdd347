# Generations in the Kafka sink

Status: current.

A record names its generation in the header `lumen-generation`, or in the field of `lumen.generation.name`. If both differ, it is invalid. Timestamps no longer decide anything.

**Problem.** The client refuses a whole call if one generation is over a day ahead of the clock, or needs feature level 4. A batch has the records of many meters.

| Option | Result |
|---|---|
| Bisect a refused batch | Rejected, not built: each refusal for the level takes 0.5 s, and only its text distinguishes it from a token's. |
| Ask the client about each generation before the write | Chosen: `LumenClient.isGenerationSupported`. |

A generation ahead of the clock is an invalid record: waiting could take years, and holds the offset. Records that need the level form their own batch, whose write also refreshes the client's ring.
Its refusal counts as `OVERLOADED`, so they wait like the new keys of full nodes: beyond a limit they stay in Kafka, and the other records of their replica set continue.

**Tests.** `SinkIsolationTest.recordsThatWaitForTheUpgradeStopNoOtherAndAreStoredAfterIt`, `RollingUpgradeIT` and `KafkaSinkIT.rewindDoesNotUndoASwapOrAReset`.
