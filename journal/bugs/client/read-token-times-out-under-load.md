# A write with a read token returned retryable outcomes under load

Status: fixed.

The client threw `RefusedException` only if a node's refusal had arrived, and every outcome was `UNAVAILABLE` or `OVERLOADED`. On
overloaded CPUs the refusal arrives after the deadline, or the call is never admitted. `lumen import` had its own copy of that rule.

Each poll of the ring now sends `GET_ROLE` first. `RoleTracker` turns a call without an answered record into the refusal, if every
connection since the call began has used the token with that role. The import writes through `RequestSubmitter`, and has no rule of its own.

Refusing before sending was the first idea, and was not built. The audit log would lose the forbidden deletes. And the client would
have to read the token on every refused call, since only a new connection notices a replaced one.

The nodes' refusals still count, for the time in which connections with two tokens are open. `RoleTrackerTest` and `ClientCredentialsIT` cover it.
The latter stops the nodes, because load is no reliable trigger: 0.3.0 threw for 26 of 26 calls on one CPU shared with five busy loops.
