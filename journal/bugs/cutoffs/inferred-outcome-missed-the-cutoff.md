# A write was acknowledged as `SUPERSEDED`, but no quorum had taken it for the cut-off

Status: fixed.

Seed 155 at b3f5483d violated C2. During a ring change, two old homes rejected a reading from before the
cut-off as `CONFLICT`, so it was withheld from the new homes. The router then read the key, found a higher
version, and answered `SUPERSEDED`. For the live record, a higher version stands for a lower one. For a
cut-off it does not, if its time is later.

The router inferred an acknowledgement in three ways. Each now sends the record again:

| Inference | Test |
|---|---|
| From the read of an undecided record | `CutoffConflictTest`; seed 155 with the rule applied to that one write, which keeps the trace |
| From a quorum of one `SUPERSEDED` and one `CONFLICT` | `CutoffConflictTest` |
| From an earlier write of the same router, after the verdict `CONFLICT` (sent again once) | `CutoffConflictTest.keepsASupersededValueThatOvertookAHigherVersion` |

Rejected: homes could keep a value that gets `CONFLICT`, but a bill would then have a rejected value.

The first fix applied only to a record with a writer's time. But the homes' clocks also put a write before a cut-off, and both
tests lost their reading once it stated no time. The distinction is removed. Only a write that meets a conflict or a seal pays
for the second attempt. Below feature level 4, which has no cut-offs, a read still decides, because a resend cannot end there.
