# Two values with one hash counted as one version

Status: fixed.

**Found by** a design review (a model), from reading. It is reproduced in the simulator with two 32-byte values of one XXH3-64, through the
ordinary client: the second write was `SAVED` although no home stored it, and a read took two different values for an agreeing quorum.

**Cause.** Nodes compared only the value hash. Recomputing it would not help, since collisions are easy to construct.

**Fix.** When sequence and hash tie, `Records.isDuplicate` and `compareCopiesWithValues` compare the bytes: in a home's verdict on a write,
in a read, in a write-back and in restamping. Listings and the silent list carry no values, and return none. A RESP pipeline uses
the hash only to order commands, and the homes decide the outcomes.

Repair and `verify` find such values by [keyed digests](equal-hash-keys-lost.md).

**Cost.** A read compares the values of its votes, and a home those of a duplicate. Not measured.

**Tests.** `EqualHashTest.secondValueWithAnEqualHashIsAConflict` and `readWritesBackOneOfTwoValuesWithAnEqualHash`; both fail on the old code.
`repairKeepsTheEarlierOfTwoValuesWithAnEqualHash` covers repair.
