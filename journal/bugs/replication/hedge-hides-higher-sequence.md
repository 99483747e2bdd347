# A write was `SAVED` after a higher sequence had been acknowledged

Status: fixed.

**Found by** the simulator, as seed 301 at 88c85796. It came with 02a7f382, and was never released. No data was lost.

**How it showed.** One client's write of sequence 110 was slow. Another client saved 112. The first then wrote 110 again, and 115.
Its second 110 got `SAVED` instead of `SUPERSEDED`.

**Cause.** A `SAVED` write shows that nothing higher was acknowledged before its *first* attempt, so `WriteChain` uses it for the writes that were
called by then. But a key's only write has no chain, and its first attempt was not recorded. A later hedge counted as the first, although the verdict came from the original.

**Fix.** `WriteSequencer` records that a request has had an attempt outside a chain. Such a write covers no other. Writes that are in a chain from their call
already record their first attempt, and a read records its start.

**Cost.** The writes behind such a write wait for a read, or for the next `SAVED`. That was not measured.

**Test.** `WriteOrderTest.hedgeOfAnAlreadySavedWriteDoesNotHideAHigherSequence` fails without the fix, and the seed passes with only this change. It was not run on real processes.
