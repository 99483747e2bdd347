# Behind nginx, `:watchSilent` delivers no events

Status: fixed.

**Found by** an independent tester (a model). With only `proxy_pass`, no byte arrived for 30 s.

**Cause.** `Response.createStream` omits `X-Accel-Buffering: no`.

**Fix.** It sends that header. The manual now says what a browser's `EventSource` needs.

**Test.** `StreamedResponseTest.disablesTheBufferingOfProxies`. The tester's script passes with nginx.
