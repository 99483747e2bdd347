# A token file of zeros was a valid token

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). A crash can leave such a file. After a reload, those bytes had the admin role. A byte order mark became part of the first token. 0.2.0 does the same.

**Cause.** Only the length and white space were checked.

**Fix.** `CredentialFiles`, which reads the tokens and secrets of nodes and clients, refuses control characters, and skips a byte order mark.

**Test.** `CredentialsWriterTest.byteOrderMarkIsNoPartOfATokenAndZeroBytesAreNoToken` failed without the fix. The tester's script passed 3 of 3 runs, and its control one.
