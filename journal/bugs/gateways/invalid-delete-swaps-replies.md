# An invalid delete shifted a pipeline's replies

Status: fixed.

**Found by** an independent protocol tester (a model): `ERR`, `SAVED`, `SUPERSEDED` instead of `SAVED`, `SUPERSEDED`, `ERR`, with no fault.

**Cause.** Consecutive deletes overlap, and the error for an invalid sequence was written at once, ahead of their replies.

**Fix.** `RespConnection.startQuery` lets an invalid command wait until no query is in flight. That covers locates too. The other error
paths of `executeAlone` never overlap a query. It costs valid commands nothing.

**Test.** `CommandsTest.invalidDeleteWaitsForTheRepliesOfEarlierDeletes` fails without it. The script and its control passed 3 of 3 runs.
