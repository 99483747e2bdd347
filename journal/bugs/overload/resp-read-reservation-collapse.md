# Read reservations limited a gateway to 1,100 keys in flight

Status: fixed. It is the probable cause of [the collapse on 300 machines](resp-batches-on-300-nodes.md), which has not been run again.

**Found by** an independent tester (a model). Beside one replica set that answered after 1 s, an idle gateway saved half of its 9,000 writes/s, with a p99 of 22 to 29 s.

**Cause.** A read reserved 64 KiB for each key, 300 times a meter's record. A read that waited for the quota stopped its connection, and so that connection's writes. HTTP reserved a third more.

**Invariant.** A read retains no more than it has reserved, and reserves no more than it can get.

**Fix.** A read carries a value limit, which the protocol already had for scans. The homes truncate longer values, so the limit bounds the votes and the network as well as the result. It is 1 KiB, or twice the longest value of the connection's latest result (`ReadLimit`).
If a value reaches it, the read is repeated without a limit, and with the old reservation.

- HTTP releases its reservation, and waits again.
- A RESP pipeline cannot, because its later commands hold theirs. Only its first unfinished read is repeated, in a group of the quota that precedes all waiters, and of which one read may exceed the limit. So no cycle of waits exists.
- A client that does not read its replies gets no further repetition. It is evicted after 2 s if others wait for the reservations that it holds.

**Rejected.**

| Option | Why |
|---|---|
| The report's patch: twice the largest mean so far | Nothing enforces it, and one large result raises it for good. |
| Charging a result as it grows, and refusing it when the quota is empty | A burst of large reads would get errors where 0.4.0 queued them. The votes in the router would still be unbounded. |
| Repeating in any order | A later result can hold the memory for which an earlier read of its connection waits. |

**Wrong guess.** The first version repeated a whole run of 500 reads for a client that did not read. Its 32 MB of replies got it evicted at once, which `ResourceLimitsTest` noticed. A run now fits in a quarter of the quota.

**On processes.** The report's script, alternating on 7 CPUs of an idle 32-vCPU EPYC VM, with logs in memory:

| Build | Saved writes/s of 9,000 | Write p99 |
|---|---|---|
| 0.4.0 | 4,915; 3,461; 3,441 | 24; 34; 33 s |
| With the fix | 9,062; 8,909; no verdict | 3.2; 3.6 s |

In the third run, the script's reference load through the Java client had 2,607 errors, which its precondition forbids; the second had 466, and 0.4.0 had 0, 0 and 10. That load does not use a gateway.
The cause is not traced. That build also waited for [a lagging third home](../history/disputed-write-waits-for-lagging-home.md), and no longer cancels repair beside the starved homes.

**Cost.** A connection's first read of a value above its limit takes two rounds. The quota can be exceeded by one result, which is at most a sixteenth of the heap.

**What remains.** A request's deadline still starts at its admission. A write-back of a truncated value reads its batch's whole values, which only the size of a reply bounds. Reads of cut-offs keep the old reservation.

**Tests.** `ReadReservationTest`, and two cases of `RequestMemoryTest`. Three tests that filled the quota with 100 keys now need 5,000. `ResourceLimitsTest.stopsReadingFromAClientThatDoesNotRead` sends a second burst, because the first is now admitted whole.
