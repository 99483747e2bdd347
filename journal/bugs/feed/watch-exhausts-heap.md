# `watch` and `mirror` exhaust a small heap on large values

Status: fixed.

**Found by** an independent tester (a model), also in 0.4.0. With a heap of 512 MiB and values of 65,000 bytes, `watch` failed behind a slow reader, and `mirror` beside a paused target.

**Cause.** Each of 128 ranges held two pages of up to 1.5 MiB while the consumer blocked, and `watch` encoded each whole page before it waited for the output.

**Fix.** A page reserves its largest size from an eighth of the heap, and holds its actual size until it is processed. `watch` prints after every 32 KiB.
A range no longer requests its next page in advance, which would deadlock on that limit; the other ranges keep the link busy.

**Failed first.** A smaller page for a small heap fixed only `watch`: the count of a page follows the earlier, small values.

**Test.** `FeedFollowerTest.blockedConsumerHoldsAtMostAnEighthOfTheHeap`. Both of the tester's scripts pass.
