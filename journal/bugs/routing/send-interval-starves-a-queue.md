# The send interval starved one queue of a replica set

Status: fixed.

**Found by** seed 113200 at 2345ae4f (`AVAILABILITY`). With one home short of CPU, a node's reads for two replica sets stayed unsent for 6.5 s and then got `OVERLOADED`, although a healthy quorum could serve them.

**Cause.** A batch below 16 KiB was sent if another queue of its replica set had just sent, or if none had for the [granted interval](../../decisions/send-interval.md). A flush visits the queues in a fixed order, so a queue
shares only the packets of earlier ones. Here the reads' last route was the slow home, with a long interval, while the later queue of relayed writes sent to a healthy home every 15 ms.
The set was never idle for that interval. Unsent batches expire only when they may be sent, so nothing ended them either. Large reads starve small writes in the same way, with no relay.

The first guess, the change of read hedging that had just landed, was wrong. A temporary log of each queue's sends showed the gap.

**Fix.** A batch may also be sent once it has waited for one interval since its own queue's last send. That changes nothing unless another queue has sent meanwhile.

**Test.** `SendIntervalTest`, which fails without the fix.
