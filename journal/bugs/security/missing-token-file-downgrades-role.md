# A missing token file lowered a client's role

Status: fixed.

**Found by** an independent client tester (a model). A client that reconnected while `write.token` was being replaced used
`read.token`, and its writes stayed refused.

**Cause.** Each connection took the most privileged file that existed.

**Fix.** The role falls only [after a rejection](client-keeps-deleted-admin-token.md), so a missing file leaves its last content in use, as documented.

**Test.** `ClientCredentialsIT.keepsItsRoleWhileItsTokenFileIsMissing`. It failed on 0beeb8a, and passes now. The tester's script
and its control each exited 0 in 3 of 3 runs.
