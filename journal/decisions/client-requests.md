# What the Java client does around the router

Status: current.

These choices were made by reasoning and tested for correctness. The alternatives were not built or timed.

## A list that changes in flight

In 0.1.0 the router read the caller's `RecordList` for every attempt. Reuse after `cancel` or `orTimeout` was
expected to send wrong records. In the test it did worse: the I/O thread threw `IndexOutOfBoundsException`
on a cleared list, and `close` never returned.

| Option | Cost |
|---|---|
| Copy at the call | A copy of every byte |
| Throw from `clear` and `add` while in flight | After `cancel` the caller cannot learn when the list is free again |
| **Share append-only memory** | Two small objects and two atomic operations for each call. `clear` allocates only while a request is open. |

A read's result is pooled memory that growth recycles, so a request copies such a list.

## Large batches

Parts that are all submitted at once share one deadline, so a large enough batch would always time out.
Parts that each wait for backpressure on the caller's thread fail when the caller may not block. A batch
is therefore admitted once, and four parts at a time run on the I/O thread. The cost is that a batch to a
stalled cluster takes one timeout for every four parts. One call wrote 2 M records of 200 bytes in 4.4 s
and another read them back in 3.8 s, with no failure (Java 17, TLS, 3 local nodes, load average 100).

## When credentials are the cause of a failure

Throwing after any rejected handshake would turn one misconfigured node and an unrelated outage into a
non-retryable error. Throwing only with no open connection would never report an expired certificate
while one node keeps an old connection. The client throws when a request fails entirely and more nodes
reject it than have an authenticated connection.

Each new connection rereads the credentials' files. That needs no watcher thread or polling interval,
and only a new connection can use them.
