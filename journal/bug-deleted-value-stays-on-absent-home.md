# A home that misses a delete keeps the deleted value in its files

**Open.** Found by an independent tester of request histories (a model). A home was cut off for 6 s during a delete, and the key's next
reading reached it before the tombstone did. Its idle log still held the deleted value after 620 s.

**Cause,** from reading. A home requests an erasure only when it stores a tombstone or another generation. This one saw an ordinary overwrite.

**No fix was tried.** Requesting an erasure after each gap and catch-up would rewrite an idle node's log after every restart, and would miss a gap that
its sender never reports. An exact fix lets co-replicas exchange a durable count of stored tombstones in each repair round, and erase
when another's has risen. `history/deleted-value-stays-on-absent-home` shows the bug.
