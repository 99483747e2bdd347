# `recover` reported success without a quorum, and failure during its copy

Status: fixed.

This file also covers `recover-times-out-during-copy`.

**Found by:** an independent tester of ring changes (a model).

**Symptom.** While two lost homes were `SUSPECT`, `recover` exited with 0 and all 16,384 partitions stayed unavailable. During a copy that outlasted
`--timeout`, it failed with "no progress".

**Cause.** Having no `DOWN` member to give up counted as success. The reply during the copy was a constant text, and the command takes only a changed text for progress.

**Fix.** The node reports success only if two homes of every partition are voting and neither `SUSPECT` nor `DOWN`; otherwise it names the homes that it waits for.
During a copy it replies with the step count, as for `remove`.

**Cost.** The command also waits for homes that are catching up.

**Tests.** `RecoveryOutcomeTest`.

**On processes.** Both of the tester's scripts and their controls exited with 0 in 3 of 3 runs each.
