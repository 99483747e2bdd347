# HTTP applied a write whose precondition was false

Status: fixed.

**Found by** an independent reviewer (a model). `PUT`, `DELETE` and `:reset` with `If-Match` or `If-None-Match` were applied.

**Cause.** No code read those headers.

**Fix.** A request other than `GET` or `HEAD` with one of them, or with `If-Unmodified-Since`, gets status 400. Status 412 was rejected: to
`If-None-Match: *` it says that the key exists, which nobody has checked. Reads still ignore the headers, and return the current reading.

**Test.** `RequestHeadsTest` fails on the old code. The bug's script passed three times. Its control failed, because it uses the short forms of
delete and reset, which are now refused. A copy that adds the sequence and the version passed three times, and so did its control.

**Cost.** A client that sent these headers must remove them.
