# A lease renewal asked only the same eight members over TCP

Status: fixed.

**Found by** an independent reviewer (a model), by reading. The simulator reproduces it.

**Symptom.** A restarted node received no datagram, and could not reach the first 8 of 16 other members. It got no lease within 5 s, although it reached the other 8 over TCP.

**Cause.** A retry sent up to 16 datagrams, and only the first 8 over TCP too. All had the same age, so their order was the same in each retry.

**Fix.** Once TCP is used, a burst has at most 8 requests, and each goes both ways. The next burst takes the members that were asked least recently.

**Cost.** Up to 16 connections for each retry interval, instead of 8.

**Test.** `RingLeaseTest.renewalAsksEveryMemberOverTcp` fails without the fix.
