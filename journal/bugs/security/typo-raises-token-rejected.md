# A mistyped token raised a cluster notice that advised SIGHUP

Status: fixed.

**Cause.** Every rejection raised `TOKEN_REJECTED` for 20 s, although the problem is meant for a client that a rotation has left behind.

**Fix.** A revoked or expired token raises it at once. An unknown one does after a minute of rejections with no gap of 20 s.
A threshold on the count was the other option, but a person can reach any small one.

**Test.** `CredentialsMonitorTest`.
