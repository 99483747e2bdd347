# A write was acknowledged as `SUPERSEDED`, but no quorum had taken it for the cut-off

Status: fixed.

Seed 155 at b3f5483d violated C2. During a ring change, two old homes rejected a reading from before the
cut-off as `CONFLICT`, so it was withheld from the new homes. The router then read the key, found a higher
version, and answered `SUPERSEDED`. For the live record, a higher version stands for a lower one. For a
cut-off it does not, if its time is later.

The router inferred an acknowledgement in three ways. For a record with a writer's time
(`Request.Write.needsOwnQuorum`), each now sends the record again:

| Inference | Test |
|---|---|
| From the read of an undecided record | `CutoffTest`; seed 155 with the rule applied to that one write, which keeps the trace |
| From a quorum of one `SUPERSEDED` and one `CONFLICT` | `CutoffTest` |
| From an earlier write of the same router, after the verdict `CONFLICT` (sent again once) | None of its own; the random seeds check C2 |

Rejected: homes could keep a value that gets `CONFLICT`, but a bill would then have a rejected value.

A write without a time keeps the inference, and so costs no more. It can miss a cut-off only if it arrives
before the cut-off's time, meets a conflict or a seal, and the version that stands for it has a later time.
