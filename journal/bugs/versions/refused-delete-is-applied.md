# A delete that threw "Nothing was written" was applied

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent client tester (a model). While a token was revoked, 30 of 74 deletes that threw `AuthenticationException` took effect.

**Cause.** `LifeCycleCalls` turned `TIMEOUT` into a failure of the query, and `RequestSubmitter` replaces each such failure with the
connection's error.

**Fix.** Only `UNAVAILABLE` and `OVERLOADED` fail the query, for deletes and resets alike. A restore already returned outcomes. No cost.

**Test.** `CredentialsReloadIT.deleteThatMayBeAppliedIsNotReportedAsRefused` failed without it. It races 32 threads with the revocation, so it
can miss the bug, but cannot fail on correct code. The script and its control passed 3 of 3 runs.
