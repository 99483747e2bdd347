# `abort-change` of a recovery exited with 1, and the next `recover` reported that abort

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). With two of three disks lost, `abort-change` restored the stable ring, waited
for its whole timeout and failed. A new `recover` then failed at once with "the recovery was aborted". No data was lost.

**Cause.** The reply waited for two racks and a majority of the restored ring, whose loss was the reason for the recovery. The seed also kept the
epoch that the interrupted command had awaited, and reported its abort to the next request of any command.

**Fix.** A majority of the recovery's acceptors, which chose the abort durably, confirms it. `recover` ignores an abort up to the epoch at which it began.

**Limits.** A 0.2.0 command sends no such epoch, and still gets the old abort once. A second `abort-change` cannot confirm the restored ring without its majority, and fails.

**Tests.** `InterruptedRecoveryTest`: two cases failed without the fix, and the third shows that a running command still reports the abort.
The script passed 3 of 3 runs, and its control once.
