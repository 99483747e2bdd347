# A stopping node logs a stack trace for a connection that it has just accepted

Status: fixed.

`PackagingIT.exitsWithACodeThatTheServiceDoesNotRestartWhenRefused` failed once in the full suite at 70585067, and passed in the three runs before. The node printed its refusal, and then Netty's
warning `RejectedExecutionException: IoEventLoop is shutting down`. The test allows no stack trace.

**Cause.** A listener accepted a connection after `NettyNetwork.stopEventLoop` had begun the shutdown of the handshake loop, which then refuses
every registration. Only the HTTP listener was closed before that, and not on a node that failed to start.

**Fix.** `TcpListeners.stopHandshakeLoop` closes all three listeners, waits for that, and then stops the loop.
`TcpListenersTest.registersAConnectionThatIsAcceptedDuringTheStop` blocks the loop between `accept` and the registration until the stop has begun.
Without the closes, it fails for each of the three ports.
