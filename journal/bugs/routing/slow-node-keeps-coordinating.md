# Senders keep a CPU-bound coordinator or relay, which sets their p99

Status: open.

**Found by** an independent tester (a model). Three slow nodes of 45 raised the write p99 from 104 ms to about 700 ms; with 0.3.0 it rose to 194 ms. With relays on 78 nodes (`small-fleet`), it tripled.

**Cause, by reading.** `PeerState.getLagNanos` omits the wait for a saturated node's send interval, and `OperationQueue.getLateNanos` compares a home only with its queue's own mean. One batch to that home also delays the next one to any home.

**Test.** `OpenRoutingBugsTest.slowNodeKeepsCoordinating`, expected to fail. It has no relays.
