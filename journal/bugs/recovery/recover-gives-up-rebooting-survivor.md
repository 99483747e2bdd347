# A running `recover` gave up the last intact home when it rebooted

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). The remaining home was down for 25 s during a recovery. The command exited with 0, and 19,944 of 60,000 keys were absent.

**Cause.** The recovery was aborted, and the command's next request planned a new one that gave up every home that was `DOWN` by then.

**Fix.** Each request names the epoch in which the command began, or the next one if another change was running. A node refuses to plan a recovery from a later ring, and names the
members that it would give up. The rule needs no state in the node, so it holds if the command changes its seed.

**Cost and limits.** The command must be repeated if an unrelated change begins before its recovery does. A home that became `DOWN` before the command's first ring change was still given up, until [a later fix](recover-gives-up-home-that-was-live.md).

**Test.** `RecoveryAbortTest.commandDoesNotGiveUpAHomeThatFailsDuringItsRecovery` fails without the fix.

**On processes.** The script that had shown the bug and its control each passed 3 of 3 runs.
