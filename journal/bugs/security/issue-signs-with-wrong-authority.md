# A certificate named one authority and was signed by another

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). With two authorities in `ca.crt`, as during their
replacement, `credentials issue` exited 0 with an invalid certificate.

**Cause.** It took the first certificate, whatever `ca.key` was.

**Fix.** It selects the certificate that verifies a signature of the key, and fails if none does. It no longer writes `ca.crt`.

**Test.** `CredentialsWriterTest.issuesWithTheAuthorityThatMatchesTheKey`. It failed on 0beeb8a, and passes now. The tester's
script exited 2, because it reads the `ca.crt` that is no longer written. A copy without that check, and its control,
each exited 0 in 3 of 3 runs. An independent reviewer (a model) accepted the copy: its `openssl verify` is unchanged.
