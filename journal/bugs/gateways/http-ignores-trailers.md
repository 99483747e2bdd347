# HTTP ignored a trailer, and a header with an underscore

Status: fixed.

**Found by** an independent tester (a model), by reading. A `Lumen-Time` trailer or a `Lumen_Time` header was ignored, so the reading got its time of arrival, and could miss its cut-off.

**Cause.** The check of unread input saw only headers that begin with `Lumen-`.

**Fix.** Both get status 400.

**Test.** Two cases of `VersionRequestsTest.refusesAnInvalidVersion`.
