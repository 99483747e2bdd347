# With a linger of 250 ms, a large read fails on an idle cluster

**Open.**

**Found by** an independent client tester (a model). A Java client with `withLinger(250 ms)` reads 500 values of 64 KiB from three nodes in one
`getEach`, its only call. After about 3.8 s of the 5 s deadline, 80 keys get `OVERLOADED`: 3 of 3 runs. With the default linger of 1 ms, all
500 readings arrive in 0.3 s.

**Cause**, from the tester's reading. A reply has at most 1 MiB, so the read takes many round trips in sequence. The call itself makes
`Router.isBusy` true, so each continuation waits for the linger.

**Suggested remedy**, not tried. Send the continuation of a read without the linger, or limit the linger to a small part of the timeout.

**Test.** `client/linger-times-out-large-read` is expected to fail.
