# Versions in RESP and HTTP

Status: current.

**The error `STALE_GENERATION` names the stored version,** but a home's verdict is only a code.

| Option | Result |
|---|---|
| A version in the verdict | Every layer's outcome array would carry one, for a rare error. |
| A read for each error | A pipeline of an old meter's readings would wait one round trip for each. |
| One read for each run, chosen | The run ends after it, so the replies keep their order and its write reservation bounds the reads. A value limit of 1 byte bounds the result. `METER.MPUT` and `:batchPut` name no version, and read nothing. |

The version is therefore that of a later moment, and may be a later write's of the same pipeline. If the read fails, or its quorum lacks the higher generation
because only one home has it, the error names none. Naming a version of the write's own generation would contradict the error.

**An invalid generation fails only its command.** The router refuses a whole list, so each command is checked before it joins a run. The router checks again
when the run starts, and can disagree if the clock was set back or the first ring has level 3. That failure would have stopped the node as an invariant violation;
`Backend.Routed` makes it `UNAVAILABLE`. The first attempt treated every `IllegalArgumentException` of a request as a refusal, which `InvariantViolationTest` rejected.

**Reads are no longer repeated.** A read that overlaps a write of its connection returns the higher version. A restamped write had no known version, so a result without a
reading had to be read again after the write. Now every result is comparable, and `Run` has no backward transition. `EXISTS` had relied on the repetition, and now
uses the merged result. `KeyOrder` knows only hashes and needed no change. Deletes and resets still wait for an empty pipeline.

**Readers need no change.** `G:42` in place of a sequence would break each program that parses one, at the first swap. So `METER.SCAN`, `METER.SILENT` and `METER.LOCATE`
take the option `VERSIONS`, and a response's `Lumen-Sequence` stays plain beside `Lumen-Version`. JSON omits generation 0, because a node of 0.3.0 refuses
the field when a program writes a response's records back. A `PUT` or `DELETE` with `Lumen-Generation` is refused: ignoring it would write in generation 0.

**A flood.** On 3 local nodes, `redis-cli --pipe` sent 500,000 stale writes for 500 keys with 64 KiB values. Each got the error with the stored version, and none timed out.
