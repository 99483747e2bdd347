# A row of an unconverted directory silently won in a concatenated file

Status: fixed.

**Found by** an independent tester (a model). The old meter's sequence 9000, which a recovery had given up, superseded the new meter's 5, with exit code 0.

**Cause.** The import wrote each key's highest row first, whatever its origin, and an empty key accepts any row.

**Fix.** Every converted row ranks above every unconverted one, which then meets a stored version, and is a conflict. It costs nothing.
A cluster does not store a row's origin, so the order of a pipe or of separate imports still decides; the manual gives it.

**Test.** `ImportOrderTest.convertedRowGoesBeforeAHigherUnconvertedOne`. The tester's script was adapted to export the cluster of release 0.3.0 with 0.4.0,
because later clients do not connect to it. Its verdict is unchanged.
