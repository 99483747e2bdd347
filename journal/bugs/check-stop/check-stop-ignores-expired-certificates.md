# check-stop approved a stop although the remaining homes had expired certificates

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). After the approved stop, no client could connect.

**Cause.** `StopCheck` listed the conditions that exclude a home, and missed the effect `NOT_READY`.

**Fix.** Every problem that makes a home not ready excludes it. The one exception is a full home of a partition that already refuses new keys.
The remedy for an expired certificate is a reload, so no rolling restart depends on an exception for it. No cost.

**Test.** `QuorumEvidenceTest.homeWithAnExpiredCertificateCannotReplaceAStoppedOne` failed without the fix.
The script and its control passed 3 of 3 runs.
