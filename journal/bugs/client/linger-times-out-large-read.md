# With a linger of 250 ms, a large read fails on an idle cluster

Status: fixed.

**Found by** an independent client tester (a model). A Java client with `withLinger(250 ms)` reads 500 values of 64 KiB from three nodes in one
`getEach`, its only call. After about 3.8 s of the 5 s deadline, 80 keys get `OVERLOADED`: 3 of 3 runs. With the default linger of 1 ms, all
500 readings arrive in 0.3 s.

**Cause.** A reply has at most 1 MiB, so the read takes many round trips in sequence. The call itself makes the router busy, so the `Pacer`
delayed each of them by the linger. Writes that waited for credit failed in the same way, and retries, hedges and probes were delayed too.

**Fix.** Only new records wait for the linger. Everything else calls `Pacer.expediteFlush`, and is paced as with the default of 1 ms. The linger is
at most a tenth of the timeout, since a longer one could expire a request before it is sent. Nodes, and clients with the default, are unchanged.

**Cost.** With a long linger, new records leave with each expedited flush, so batches are smaller while a client waits for credit or retries.

**Test.** All three cases of `LingerTest` failed without the fix. The process test and its control passed 3 of 3 runs.
