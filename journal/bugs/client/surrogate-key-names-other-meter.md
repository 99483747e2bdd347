# A String key with an unpaired surrogate named another key

Status: fixed.

**Found by** an independent client tester (a model). `put`, `get`, `delete` and `reset` acted on the key with `?` in its place.

**Cause.** `String.getBytes` replaces the character. Only HTTP checked for that.

**Fix.** `Limits.encodeText` refuses it, for the Java client's keys and patterns, `Reading`, HTTP and the Kafka sink's strings.

**Places checked.** Every `getBytes` of user text. The import already refused it.

**Cost.** One decoding of each String key.

**Test.** `JavaClientIT.refusesAKeyWithAnUnpairedSurrogate`. It failed on 0beeb8a, and passes now. The tester's script and its
control each exited 0 in 3 of 3 runs.
