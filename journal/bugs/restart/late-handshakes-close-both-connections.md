# Two late handshakes closed both connections, and a write was refused

Status: fixed.

**Found by** a developer (a model), when the datagrams of the lease changed the simulator's random draws.

**Symptom.** `PrematureRefusalTest.requestWaitsForSlowHandshakesAfterWorkingConnectionsWereClosed` got `UNAVAILABLE`. Without the lease, it did so with 7 of 20 seeds.

**Cause.** Two nodes had connected to each other, and both handshakes were late. Each yielded to the other's connection and closed its own. The link took that for a failed attempt, and so the home for unreachable.

**Fix.** The end of a shared connection during its handshake keeps what the link knew of the node before. It costs nothing.

**Test.** That test now runs with seeds 1 to 10, which include its earlier one.
