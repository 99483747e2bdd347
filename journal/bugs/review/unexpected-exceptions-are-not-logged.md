# Two tasks hid unexpected exceptions

Status: fixed.

**Found by** an independent tester (a model), by reading.

**Cause.** `SharedCounts` reported every `IllegalArgumentException` as "too many prefixes", and logged no other failure. An unchecked exception cancelled `CompilerPriority`'s periodic task silently.

**Fix.** Too many prefixes have their own exception, and a count logs any failure that is no `LumenException`. The periodic task logs and continues. Neither halts the node, because neither changes stored state.

**Test.** `SharedCountsTest`, which fails without the fix. `CompilerPriority` has none: no input is known that makes it throw.
