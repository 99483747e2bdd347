# A tie outlasts the return of an evicted home that held neither value

Status: open.

**Found by** an independent tester (a model). Two writers split the two live homes for 25 of 60 keys. After the third's eviction and return, all 25 still gave `CONFLICT`; without the eviction they are readable. Neither value was `SAVED`.

**Cause, by reading.** The returning home offers a lower version, and `ConflictWriter.handleOfferValue` keeps the marker.

**Not attempted.** Such an offer proves that neither value was saved, so the successor could take either, as a write-back does.

**Test.** `lumen-tests/open-bugs/tie-outlasts-return-of-evicted-home.py`, expected to fail.
