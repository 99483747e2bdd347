# Behind nginx, `:watchSilent` delivers no events

Status: open.

**Found by** an independent tester (a model). With only `proxy_pass`, no byte arrived for 30 s.

**Cause, by reading.** `Response.createStream` omits `X-Accel-Buffering: no`.

**Test.** `lumen-tests/open-bugs/nginx-buffers-silence-events.py`, expected to fail. It checks that header, without nginx.
