# A large forbidden batch returned outcomes that ask for a retry

Status: fixed.

**Found by** an independent client tester (a model). With the read token, `putAll` of 10,000 records or more returned `OVERLOADED` and
`UNAVAILABLE` instead of throwing `RefusedException`.

**Cause.** A refusal ended only its own frame, so the rest of the call was still sent, and what waited too long for credit became `OVERLOADED`.
`RequestSubmitter` looked for a configuration error only if every outcome was `UNAVAILABLE`.

**Fix.** It looks whenever every outcome is a refusal, which also covers `AuthenticationException` and `ClusterChangedException`. Deletes and
resets do the same. Once a frame is forbidden, the unsent records of its requests fail at once. Those of other requests do not, because a
frame can also be forbidden for one reset marker or tombstone in it.

**What remains.** A call that the client's backpressure refuses is `OVERLOADED`, and a frame whose refusal misses the deadline is `TIMEOUT`.

**Test.** `ClientCredentialsIT.reportsTheMissingRoleForALargeBatch` failed without the fix. The process test and its control passed 3 of 3 runs.
