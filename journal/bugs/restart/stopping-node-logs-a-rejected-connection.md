# A stopping node logs a stack trace for a connection that it has just accepted

Status: open.

`PackagingIT.exitsWithACodeThatTheServiceDoesNotRestartWhenRefused` failed once in the full suite at 70585067, and passed in the three runs before. The node printed its refusal, and then Netty's
warning `RejectedExecutionException: IoEventLoop is shutting down`. The test allows no stack trace.

**Cause, by reading.** A listener still accepted a connection after `NettyNetwork.stopEventLoop` had begun the loop's shutdown.

**Remedy, not built.** Close the listeners, and wait for that, before the shutdown. No test forces the race.
