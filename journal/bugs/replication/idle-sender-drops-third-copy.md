# A sender that was not connected to a healthy home dropped its copy

Status: fixed.

**Found by** an independent tester (a model), on processes. After 40 s without requests, a node's batch reached only two homes, and `DBSIZE` was 1,000
instead of 1,200. A second value for the same sequence then got `CONFLICT`, but [replaced the saved one](../../decisions/majority-value.md) for half of the keys.

**Cause.** A write left as soon as two homes were connected, and `Coordinator` dropped the copy of any other. Links close after 30 s without use, also
a node's link to itself. A client waited up to 250 ms for the third home, but only in its first writes to a replica set. The same drop followed a reset connection, a home's
restart, and the start of a ring change.

**Fix.** A copy for a link that is not established waits in that link for the present or the next attempt to connect, which the link starts by itself. If that
attempt fails, the copy is dropped and reported as before.

- The bound is that of an established link: `maxQueuedBytes`, or a sixteenth of it if the last attempt failed or the handshake has taken 1 s.
- No round waits for such a copy, and its vote does not count, because its connection is younger than the round.
- It is not sent after the round has refused a record, or `OVERLOADED` and `UNAVAILABLE` would not be certain.
- The wait of 250 ms is gone. Instead, a client that closes waits for its queued copies, until the handshake has taken 1 s.

**Not chosen.** Waiting for the third home after every idle period delays acknowledgements, and a paused home delays each. Never closing idle links covers neither a
new sender nor a reconnection. Counting the queued copy as pending makes a refusal wait 10 s for a paused home.

**What remains.** Copies in flight on a connection that breaks, and those of a client process that ends without `close`, are left to repair.

**Tests.** `ThirdCopyTest`, and the tester's two scripts on processes.
