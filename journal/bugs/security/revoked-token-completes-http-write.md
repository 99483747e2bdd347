# A revoked token completed an HTTP write

Status: fixed.

**Found by** an independent tester (a model). A request whose head preceded the revocation could send its body for over a minute afterwards.

**Cause.** The token was checked only with the head.

**Fix.** The route is selected, and so the token checked, when the request is complete. A request with a body is also checked with its head, so that a refused body is never buffered. That removed the substitute route for a refusal without a body.

**Cost.** One more SHA-256 of the token for a request with a body; not measured.

**Test.** `VersionRequestsTest.tokenThatIsRevokedBeforeTheBodyWritesNothing`.
