# A timed-out write appears after a delete

Status: open. What remains is a limit that no design removes.

**Found by** an independent history tester (a model). Sequence 7 timed out on a home that was cut off. A delete without a sequence read 6
from the others, and 7 appeared after the partition healed.

**Narrowed.** The short delete of the Java client and the command line asks every home, and takes the highest sequence of the current
generation. RESP and HTTP have no short form any more. A home that does not answer delays the delete by a tenth of the timeout.
`LifeCycleTest.deleteOfTheCurrentReadingCoversEveryReachableHome` fails without that.

**No complete fix exists.** The write may be on an unreachable home, in a socket, or still being retried. When it arrives, it equals a new
reading with a higher sequence, which must bring the key back. A timed-out write is allowed to appear later. The tester's case, an
unreachable home, is unchanged, and its script was not run again.

| Rejected | Why |
|---|---|
| Requiring all three homes | Deletes would stop while one is down, and a write in transit would still appear. |
| Starting a generation | A key has only 31, and each later write takes three round trips. |
| Comparing receive times | A wrong clock would erase saved writes. |
