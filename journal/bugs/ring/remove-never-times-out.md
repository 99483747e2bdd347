# `remove` ignored `--timeout` without a Paxos quorum

Status: fixed.

**Found by:** two independent testers (models), of the core and of the operator's tools.

**Symptom.** With most nodes down, `remove --timeout 10s` still ran after 50 s.

**Cause.** The wait reason alternated between the missing quorum and the copy check, which expires every 8 s. Each change counted as progress.

**Fix.** `ProgressPoller`, which all waiting commands use, counts only a state that it has not seen before. A missing quorum is reported ahead of any other reason.

**Tests.** `ProgressPollerTest`, `OperatorReplyTest.removalWithoutPaxosQuorumHasOneWaitReason`.

**On processes.** Both testers' scripts exited with 0, once each.
