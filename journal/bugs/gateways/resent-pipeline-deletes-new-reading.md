# A resent delete erased a later reading

Status: fixed.

**Found by** an independent protocol tester (a model). In a clean restart, redis-py resent a pipeline of `METER.DELETE key` and
`METER.PUT key 11`. The second delete removed the saved 11, on 24 to 37 of 300 keys, with no error.

**Cause.** A delete without a sequence removes whatever is current when it runs, so it is not idempotent.

**Fix.** `METER.DELETE` and HTTP `DELETE` require the sequence, and the short form's error says what to send. The Java client and the
command line keep the short form: they read once, and every retry carries that generation and sequence. The Kafka sink always
has a sequence.

**Cost.** A break for RESP and HTTP programs, which need a read if they do not know the sequence.

**Test.** `CommandsTest.rejectsDeleteAndResetThatDoNotNameWhatTheyReplace`, `LifeCycleIT`. The tester's script, its control and its
variant with sequences each passed 3 of 3 runs. The first now only shows that the short form deletes nothing.

**Remained until [versions](../../decisions/versions.md).** A delete that was resent after a reset of its key counted in the new generation, as a write did.
