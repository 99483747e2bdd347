# A client with a credit below two frames got a smaller share

Status: fixed.

**Found by** `FairShareTest` and `TlsFairShareTest` (disk, 10 times the capacity, 8 clients), after a change of the simulator's random draws: the lowest share was 0.786,
and the limit is 0.8. Release 0.4.0 has the same rule.

**Cause.** A sender with a standing queue waited until half of its credit was available. A credit of about 105 KB is sent as a full frame of 61 KB and one of 44 KB.
If a home answered them in different commits, the answer to the smaller one released less than half, so that credit was unused until the next answer. A trace of seed 1 shows the
slowest client alternating between two frames and one in a round trip. The fastest client had about 128 KB, and sent two full frames in each.
Half of the credit is granted by rate, so both states were stable.

**Fix.** `SendWindow.getAvailableBytes` requires only the remainder after one full frame if that is less than half of the credit, and still at least an efficient packet.
The rule differs only for a credit between 64 and 128 KiB, while 60 to 64 KiB are unanswered.

**Test.** `SendWindowTest`, and the two tests above, unchanged. Their scenario without TLS on seeds 1 to 16:

| Required credit | Lowest share: worst seed | Lowest share: mean | Highest share | Writes/s |
|---|---|---|---|---|
| Half (before) | 0.79 | 0.91 | 1.14 | 9,703 to 9,852 |
| Half, or the remainder after a full frame (the fix) | 0.91 | 0.95 | 1.07 | 9,762 to 9,830 |
| The same, also with fewer unanswered bytes | 0.94 | 0.96 | 1.06 | 9,768 to 9,849 |
| A third | 0.92 | 0.96 | 1.04 | 9,725 to 9,866 |

**Cost.** A sender with such a credit may send packets from 16 KiB on, instead of 32 to 64 KiB. Not measured on real machines.

**Rejected.** A third of the credit is about as fair, but changes the packets of every sender with more than 32 KiB of credit.
Without the condition on the unanswered bytes, the mean goodput of `OverloadTest`'s eight forwarding nodes with two slow homes fell from 1,638 to 1,611 writes/s
(240 seeds, standard error of the difference 11). With it, seeds 1 to 80 give 1,629, against 1,631 before.
