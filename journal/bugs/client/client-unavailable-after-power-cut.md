# A client gets `UNAVAILABLE` for seconds after a power cut of all nodes

Status: fixed.

**Found by:** the cluster simulator, in seed 30298 on commit 8dc6d6c6. It was the only failure of seeds 30001 to 32000. Replay it on that commit with `scripts/simulate --first 30298 --trace`.

**How it showed:** "AVAILABILITY violated: the read of 6693-0@9860 through client-0 at 9.274137 is UNAVAILABLE at 11.153885, although [node-4, node-2] could serve it". The checker reported no lost write or wrong answer before it ended the run.

- At 0.869885 s, client-0 starts a write. Between 0.870798 s and 0.871059 s, node-3, node-4 and node-2, the homes of the failed key, each receive a client's `HELLO`.
- At 0.871152 s, all five nodes lose power. These three have restarted by 3.65 s, and the last node by 5.31 s.
- client-0 gets `UNAVAILABLE` for that key until the run ends at 11.15 s, while client-1 and the nodes read and write it. Requests of client-0 for some other keys succeed.

**Cause:** the power cut interrupts the handshakes of client-0 with all three homes, and leaves their connections half-open. `Link.expire` closes a pending handshake only after `REQUEST_TIMEOUT_NANOS`, 10 s, here at about 10.9 s. Between nodes, a connection from the restarted node replaces such a handshake (`HANDSHAKE_PRECEDENCE_NANOS`), but no node connects to a client. The trace does not name the sender of a `HELLO`, so the evidence is the timing and the experiment below. Why the client does not forward the read through node-0, which it reaches, was not examined.

**Experiment, not landed:** with a handshake timeout of 3 s in `Link.expire` as the only change to 8dc6d6c6, the seed passes, and the same read returns its value at 9.275507 s. A shorter timeout also ends the slow handshakes of overloaded nodes, which already time out when 200 clients start, and that effect was not measured.

**Fix:** commit a22c9aa2 sends TCP keepalives from the handshake on, so a restarted machine resets the half-open connection.

**Test:** `DeadProxyTest.powerCutDuringAHandshakeFailsNoLaterWrite` cuts the power of three paused homes while a client connects. The checker is unchanged.
