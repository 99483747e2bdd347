# The sink failed at its first string key or value

Status: fixed.

**Fixed** before any release. **Found by** an independent tester of the connectors (a model). With `StringConverter`, the task failed with `NoClassDefFoundError`.

**Cause.** Since 585b642b the sink called `Limits.encodeText`. It compiles against the client's classes before their relocation, but its archive has the relocated ones.

**Fix.** It uses the JDK's strict encoder, which also refuses an unpaired surrogate. The cost was not measured.

**Test.** `ClientJarIT.hasEveryClassThatTheKafkaSinkUses`. The tester's script and its control passed three times each.
