# Closed cut-offs can take the memory of new keys

Status: open, as a limit.

**Found by** a developer (a model), by reading. Cut-offs may fill 56/64 of the memory limit, and new keys are refused from 60/64.

**Why it stays.** Both are in one finite memory. An open cut-off yields to live writes, and fails. A closed one cannot be recomputed, so dropping it would lose confirmed data, whereas a refused new key gets `OVERLOADED` and can be retried.
Serving closed cut-offs from disk would be a new storage engine. `LumenTableAlmostFull` fires at 80%, before either is refused.

**Test.** `KeySpacesTest.spacesKeepTheirMemoryWhileNewKeysAreRefused` shows it.
