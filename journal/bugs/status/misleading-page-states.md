# The status page's colors, notices and errors misled

Status: fixed.

| Symptom | Cause | Fix |
|---|---|---|
| "ALIVE, not ready" beside "no observer reports a failure" | Readiness was a boolean, and the page showed the evidence of liveness | One method returns the reason, and `ready` is its absence. |
| Green tiles and ring under "keys are unavailable" | Colors followed liveness alone | The status lists the unavailable and full ranges. Readiness and those ranges refine `ALIVE`. |
| "waiting for a ring change to admit this disk" on a removed node; "copying 0 partitions" | One phase covered two situations | The activity distinguishes them. |
| "Failed to fetch", twice, and after recovery | The browser's exceptions were shown as they were | One error type names the cause. An unanswered lookup is repeated when the node answers again. |
| Sign-in lost the focus, ignored spaces, and joined the lines of a token file | | The field keeps the focus, and a file's first token is used. |
| "the ring has 3 members" for a maintenance | Only members were compared | Maintenance, feature levels and absent joiners are compared too. |
| A phone's first screen did not name a paused node; the filter missed "not voting" | Notices had only problems, and the filter only four fields | Every node that is not ready has a notice, and the filter searches the row's text. |

A `STALE_GENERATION` write would have turned the headline to "Requests are failing". Like a `CONFLICT`, it is in neither rate.
