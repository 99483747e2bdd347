# A certificate renewal made a revoked token valid again

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). After a rotation and a renewal, both by the manual, the
revoked admin token worked and the current one did not. A `#` line in a token file was a valid token too.

**Cause.** `credentials issue` copied the tokens, the secret and the authority from the offline directory, which a rotation does
not change. Token files had no comments.

**Fix.** `issue` writes only `node.crt` and `node.key`. A `#` line is a comment, and any other line with white space in it is
refused, so that no remark becomes a token.

**Cost.** The issued directory is no longer complete by itself.

**Test.** `CredentialsWriterTest.issuedCertificateServesANodeAndComesWithNoOtherFile` and `remarkInATokenFileIsNoToken`. They
failed on 0beeb8a, and pass now. The tester's script and its control each exited 0 in 3 of 3 runs.
