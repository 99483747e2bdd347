# Requests failed when all nodes deleted the old cluster secret together

Status: fixed.

**Found by** the [independent check](../../measurements/independent-check.md), as finding G, and reproduced by an independent operator tester (a model) with 60 nodes
on 2 CPUs. Before the fix, one run had 139 failed writes of 66,200, and a pipeline took 5.6 s.

**Cause.** Swapping the lines left every open connection on the old secret. The deletion closed all of them, and their TLS handshakes
outlasted the deadline.

**Fix.** When a node's first secret changes, it repeats the challenge and response on each connection that it has opened (`Reauthentication`).
Each side adopts the new secret only once the other has proven it, so whoever has only the old one is still disconnected by its deletion.
Replacing the connections gradually was not tried: it needs the same handshakes, and the operator would have to wait for them.

Also, a link whose working connection was closed counted as failed during its 20 ms backoff, which could end an operation's wait for a route. It
now counts as opening. No failure was traced to that.

**Tokens.** A Java client still reconnects when its token is deleted, which takes far fewer handshakes. Four such rotations, with 60 nodes that
reloaded together and four clients at 6,000 writes/s, had no failure. Hundreds of clients were not tried.

**Cost.** Four small frames for each connection and rotation. By its code, a 0.2.0 node closes the connection on the first one, so in a mixed
cluster the handshakes come at the swap.

**Test.** Two new cases of `HandshakeTest`, and one of `LinkTest`, failed without the fix. The process test and its control passed 3 of 3 runs, with two rotations each, and no
pipeline took over 1.5 s. `docs/security.md` again promises that no request fails.

**The remaining timeouts.** Each reload rebuilt both TLS contexts, checked the certificate's signature and ran a trial handshake, all in
interpreted code: about 120 ms of CPU on a small node. For 60 nodes on 2 CPUs that is 3.6 s of a 5 s deadline, which also explains why the
control failed. A reload now keeps the contexts unless one of the three files has changed, and takes about 15 ms (`TlsReloadTest`).
In one run of three rotations each, on reserved CPUs, the slowest pipelines took 1.8, 1.0 and 3.9 s before, and 0.7, 0.6 and 0.5 s after.
Neither run had a timeout, so the cause is inferred from that latency. Renewing all certificates at once still has the old cost.
