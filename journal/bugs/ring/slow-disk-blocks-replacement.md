# No ring change completed while its Paxos majority included a slow disk

Status: fixed.

**Found by** two independent testers (models), of the core and of the operator's tools. With three nodes and an fsync of 0.6 s or more on one, the replacement of another never ended. Release 0.2.0 has it too.

**Cause.** Both phases together had a fixed 2 s, and the next ballot discarded the late replies.

**Fix.** Each expiry doubles the timeout for that epoch, up to 32 s. The random backoff after a competitor's ballot grows with the duration of the attempt.

**Test.** `SlowAcceptorTest`, with 1.1 to 3 s, failed before the fix. Both scripts passed 3 of 3 runs, and their controls 1.
