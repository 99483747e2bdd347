# A client gets `UNAVAILABLE` for seconds after a power cut of all nodes

**Status:** open. It has no expected-to-fail test yet.

**Found by:** the cluster simulator, in seed 30298 on commit 8dc6d6c6. It was the only failure of seeds 30001 to 32000. Replay it on that commit with `scripts/simulate --first 30298 --trace`.

**How it showed:** "AVAILABILITY violated: the read of 6693-0@9860 through client-0 at 9.274137 is UNAVAILABLE at 11.153885, although [node-4, node-2] could serve it". The checker reported no lost write or wrong answer before it ended the run.

- At 0.869885 s, client-0 starts a write. Between 0.870798 s and 0.871059 s, node-3, node-4 and node-2, the homes of the failed key, each receive a client's `HELLO`.
- At 0.871152 s, all five nodes lose power. These three have restarted by 3.65 s, and the last node by 5.31 s.
- client-0 gets `UNAVAILABLE` for that key until the run ends at 11.15 s, while client-1 and the nodes read and write it. Requests of client-0 for some other keys succeed.

**Suspected cause, not confirmed:** the power cut interrupts the handshakes of client-0 with all three homes. Its connections stay half-open, and it neither replaces them in time nor forwards the request through node-0, which it reaches. The trace does not name the sender of a `HELLO` or show the state of a `Link`, so this is an inference from the timing.

**Fix:** none was attempted before the release. The checker is unchanged. The next step is a directed test that cuts the power of three homes between a client's `HELLO` and its response.
