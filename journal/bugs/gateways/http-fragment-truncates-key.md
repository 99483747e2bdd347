# A raw `#` in an HTTP target changed another key

Status: fixed.

**Found by** an independent tester of the clients (a model). With Python's `http.client`, `PUT /v1/meters/house-1#2` replaced the reading of
`house-1`, and a `DELETE` erased it.

**Cause.** Netty's `QueryStringDecoder` ends the path at `#`. It also ends a query value at `;`, so `match=d;` matched `d`.

**Fix.** Any target with `#` gets status 400, before it is routed. A `;` is an ordinary character of a query value. A client that parses URLs drops
the fragment itself, which no server can detect; the manual says so.

**Test.** `RequestHeadsTest` covers `PUT`, `DELETE`, `:reset`, `GET`, a query and the absolute form, and fails on the old code. The find had no
script. On three processes, its `PUT` and `DELETE` got status 400 and changed nothing (one run).

**Cost.** `;` no longer separates query parameters, which the manual never offered.
