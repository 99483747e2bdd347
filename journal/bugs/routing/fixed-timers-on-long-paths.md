# Fixed timers end before the replies of a long path

Status: open for a command that reads or writes at a one-way delay of 450 ms with TLS; the rest is fixed.

**Found by** an independent tester (a model), by reading. The manual allows a one-way delay below 500 ms.

**How it showed.** With TLS and 450 ms, `lumen status` and `abort-change` failed with "no reply within 5000 ms", and `locate` showed a healthy home as `UNREACHABLE`. In the simulator, `abort-change` never ended at 490 ms.

| Timer | Fix |
|---|---|
| 5 s for a whole ring fetch, or an operator's call on a new connection | Opening, the handshake and the request each get that time (`Link.closeAfterStepTimeout`). |
| 800 ms in `EpochConfirmation` | It waits on while a pending reply may be in transit. |
| 1 s in `Locator` | The same, also while the link to an unsuspected home opens, up to the deadline. So a new client waits 5 s for a home that has just been paused. |
| 500 ms for the homes' versions in `delete(key)` | One round trip more. It has no test. |

**On processes,** one run each. At 450 ms, `status` and `abort-change` succeed after 7 and 9 s. At 300 ms, so do `put`, `get` and `locate`.

**Open.** A new TLS connection and its first request take about six round trips. At 450 ms they exceed the default deadline of `LumenClient.connect`, and that of the first request to each home.
A Java client can raise its timeout, but `put`, `get` and `locate` cannot. A fix needs fewer round trips in the handshake. It has no expected-to-fail test.

**Tests.** `LongPathTest`.
