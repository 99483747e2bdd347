# Fixed timers end before the replies of a long path

Status: open for the first request to each home at a one-way delay of 450 ms with TLS; the rest is fixed.

**Found by** an independent tester (a model), by reading. The manual allows a one-way delay below 500 ms.

**How it showed.** With TLS and 450 ms, `lumen status` and `abort-change` failed with "no reply within 5000 ms", and `locate` showed a healthy home as `UNREACHABLE`. In the simulator, `abort-change` never ended at 490 ms.

| Timer | Fix |
|---|---|
| 5 s for a whole ring fetch, or an operator's call on a new connection | Opening, the handshake and the request each get that time (`Link.closeAfterStepTimeout`). |
| 800 ms in `EpochConfirmation` | It waits on while a pending reply may be in transit. |
| 1 s in `Locator` | The same, also while the link to an unsuspected home opens, up to the deadline. So a new client waits 5 s for a home that has just been paused. |
| 500 ms for the homes' versions in `delete(key)` | One round trip more. It has no test. |

**On processes,** one run each. At 450 ms, `status` and `abort-change` succeed after 7 and 9 s. At 300 ms, so do `put`, `get` and `locate`.

**Connecting.** A new TLS connection and its first request take six round trips: TCP, TLS, two for the challenge, `HELLO`, and the request. At 450 ms they exceeded the default deadline of `LumenClient.connect`, so no retry helped.
That deadline now excludes the time in which a seed has completed the first four. A paused seed completes none, and extends nothing.

On processes, behind a proxy with that delay in front of the seed, `lumen get` failed twice before, and succeeded twice after.

**Open.** The first request to each home needs the same 5.4 s, and a request's deadline of 5 s is a promise. A long-lived client succeeds with its retry, but `put`, `get` and `locate` make none.
Sending `HELLO` with the client's proof would leave 4.5 s at 450 ms, and 4.9 s at 490, before any computation. It would also pass input to a node before the node has proved the secret, so it was not built.

**Tests.** `LongPathTest` and `LongTlsPathTest`, whose `firstWriteMissesItsTimeout` shows the open case.
