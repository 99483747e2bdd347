# A client kept a deleted token after it was revoked

Status: fixed.

**Found by** an independent tester of the storage and backup fixes (a model). A client whose `admin.token` was replaced by
`write.token` failed for good once the admin token was rotated. 0.2.0 did not have this.

**Cause.** [The fix for a missing token file](missing-token-file-downgrades-role.md) never let the role fall.

**Fix.** After the nodes have rejected a token, the next connection takes the best file that exists.

**Test.** `ClientCredentialsIT.takesALowerRoleOnceItsDeletedTokenIsRevoked`. It failed before the change, and passes now.

**Not confirmed on processes.** This file first claimed 3 of 3 passes of the tester's script, before those runs had ended. Their
results and the script were lost unread.
