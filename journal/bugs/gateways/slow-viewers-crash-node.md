# Slow viewers of silence events exhausted a node's heap

Status: fixed.

**Found by** an independent tester (a model). With 390,000 silent meters and a heap of 300 MiB, the node died at about 55 viewers that read 150 kB/s.

**Cause.** A viewer keeps the snapshot of each partition that it last reported. The set counted only its current snapshots.

**Fix.** After each refresh, a watch adds up the distinct outdated snapshots of its viewers, starting with the most current one. Beyond one whole set of the largest size, which viewers that keep up need,
the remaining viewers lose their position at once, and get an `error` event. A stream also no longer keeps the buffer of its largest chunk.

**Rejected.** Reference counts on snapshots: every path that drops a position would have to release them. The scan costs each viewer one more pass over its 16,384 references.

**What remains.** A watch can still hold its set, one outdated copy, and during a refresh a second. `ResourcePlan` does not list that memory.

**Test.** `SlowViewerTest`.
