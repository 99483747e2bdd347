# One node that was short of memory failed the daily cut-off

Status: fixed.

The listing of a daily cut-off used the admission check of `cutoff create`, which refuses on any member's
report. So a dead node was tolerated, but a live one without headroom was not. A daily cut-off now needs two
homes of each replica set with the capacity; the third abstains if it runs short (`CutoffTest`). `create` and
`schedule` still check every member, because an operator sees their refusal.
