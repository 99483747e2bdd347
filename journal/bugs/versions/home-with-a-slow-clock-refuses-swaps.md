# A home whose clock was two days behind refused every swap, and counted as healthy

Status: fixed.

**Found by** an independent tester (a model). `DBSIZE` was 0 for 20 saved keys, and `check-stop` approved a stop after which swaps timed out.

**Options.** A health problem after a refusal would let one client with a wrong clock make all homes unready. Without the homes' check, such a client could block a key for years.
The median of the three clocks would also mask a clock that is ahead. But a handshake's time stays in use after its sender's clock is corrected, so two nodes that had started in 1970 would stop the third.

**Fix.** A handshake carries the node's clock. A home uses its own, or the later time that two co-replicas have reached.

**What remains.** A node whose clock is far ahead accepts a generation that is as far ahead, and a read spreads it. That needs a wrong clock and a wrong generation together.
