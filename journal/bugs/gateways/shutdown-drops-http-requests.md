# SIGTERM dropped the requests of busy HTTP connections

Status: fixed.

**Problem.** In a rolling restart, each busy keep-alive connection ended with an unanswered request. `NodeProcess.handOver` ended only the RESP connections in order.

**Fix.** Both ports now keep their connections in a `ConnectionRegistry`. After the drain, the node closes the HTTP listener, answers the next request of each connection with
`Connection: close`, and waits until all are closed, for at most one request deadline plus the linger.

- The listener closes first. Otherwise clients reconnect at once, and the exit drops the requests of the new connections.
- It stays open during the drain, so that load balancers see the 503 of `/health/ready`.
- After the last response the node closes only its sending side. A pipelined request would otherwise cause a reset, which can discard that response.
- An idle connection is closed after 0.5 s. HTTP/1.1 cannot announce that, so a request that is sent at that instant is lost, as at any idle timeout.

**Tests.** `HttpConnectionTest.aStopAnswersOneMoreRequestOfEachConnectionAndClosesIdleOnes` and `GracefulStopIT`.
