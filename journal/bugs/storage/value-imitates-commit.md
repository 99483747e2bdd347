# Without an identity file, a value could pass for the last commit

Status: fixed.

**Found by** an independent disk tester (a model), by reading. The log ID keeps values from imitating a commit header, but without `identity` any ID was accepted.
The replay would then load the constructed commit instead of the records.

**Fix.** Without `identity`, all valid commits must have one log ID. Otherwise the node refuses to start, and changes no segment. Choosing the enclosing or the most frequent ID
was rejected, because a writer can construct either.

**Cost.** Such a start reads the log once more.

**Test.** `DamagedDirectoryTest.valueThatImitatesACommitIsNotReplayedWithoutTheIdentity` fails without the fix. Not run on processes.
