# A read returned the losing value of a version

Status: fixed.

**Found by** `ConflictModel`, and left open in release 0.4.0. It needs no fault. A read sees y on one home and writes it back. Meanwhile x is saved on the two others, and overwritten. The write-back is `SUPERSEDED`, and the read returns y.

**Cause.** `SUPERSEDED` shows that a quorum has the version or a higher one, but nothing about the value. The read took it for an acceptance.

**Fix.** After such a write-back, the read returns the value only if two old homes have held it: those that reported it, and those that accepted the write-back. Otherwise it starts again at once. A tombstone has no second value, and is returned as before.

**Cost.** The bug was left open for fear that the reads of a busy key would starve. They did not in these runs, probably because a router sends a key's next versions only after a round trip to a quorum. Many routers that write one key at once were not measured.

| 341 simulated reads of a key with 2,000 writes/s; p99 in ms | Before | Always read again | Only without two holders |
|---|--:|--:|--:|
| Healthy, delays up to 0.5 ms | 6.3 | 5.7 | 6.3 |
| One home dead | 5.5 | 5.2 | 5.2 |
| One home dead, delays up to 3 ms | 17.8 | 28.8 | 21.1 |

Three nodes and the client on 3 CPUs of a busy machine gave a read p99 of 16.8, 15.9 and 20.2 ms at 0ec93e67, and 17.3, 17.5 and 16.4 ms after the fix, alternately, with no error:

    lumen bench --cluster-directory D --meters 20000 --clients 1 --write-rate 20000 --read-rate 5000 --hot-percent 60 \
        --zipf-exponent 1.5 --warmup 8 --duration 16 --fault pause --fault-period 8 --fault-duration 3

**Tests.** `MajorityValueTest.supersededWriteBackReturnsNoLosingValue`. `ConflictModelTest` finds no violation, and finds this one in the former design. The simulator and `check-history` now compare every read value with the saved one, in either order.
