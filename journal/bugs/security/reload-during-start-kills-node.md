# SIGHUP ended a node that had just been started

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). 15 of 16 processes died of a SIGHUP within 800 ms of their
start, which systemd takes for a clean exit.

**Cause.** The handler was installed only after the launcher, the JVM's start and the parsing of options.

**Fix.** The launcher ignores SIGHUP for `node` from its first line; the node has not read its credentials by then. No program can
guard the milliseconds before its shell runs, so the unit restarts the node after that signal.

**Test.** `LauncherIT.hangupDoesNotEndANodeThatIsStarting`. It failed on 0beeb8a, and passes now. The tester's script and its
control each exited 0 in 3 of 3 runs.
