# The end of the warm-up could halt the node

Status: fixed.

**Found by** one failure of `WarmUpIT` on busy CPUs, which an independent reviewer (a model) traced.

**Cause.** A scratch node's HTTP worker finished a response after that node's event loop had ended. The rejected task counted as an unexpected exception, which halts the process, and so the real node.

**Fix.** `reportUncaught` ignores a `RejectedExecutionException`. Each executor is unbounded or discards its excess, so only a stop causes one.

**Test.** `HttpConnectionTest.aTaskThatAStoppedExecutorRejectsIsNoFailureOfTheNode`, which injects the exception, and failed without the fix.
