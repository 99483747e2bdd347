# Repair of large values stayed at 57 KB/s

Status: fixed.

**Found by:** an independent storage tester (a model).

**Symptom.** A home missed 30,000 new records of 4 KiB. Beside 5 reads a second, it had a quarter of them 10 minutes after the partition healed.

**Cause.** Repair took spare capacity only after a fetch with 16 new records, which a step of 16 KiB cannot hold. And the minimum rate followed from the bytes that the node had, not those that it lacked.

**Fix.** A fetch also counts as restoring if its new records take half of its byte limit. A pull extrapolates its restored bytes from the positions that it has completed
to all of the node's, up to the memory limit, and the minimum rate moves that amount in 8 minutes. The second part matters when every step is slow, as with a slow disk.

**Checked.** Catch-up and copies do not depend on the first rule. Their minimum rates were unchanged, which [was a bug](slow-catch-up-exceeds-ten-minutes.md); its fix replaced the extrapolation.

**Cost.** A home that has missed much takes more from live traffic: at most its memory limit in 8 minutes.

**The small profile.** A step has at most an eighth of the commit buffer, and waits for a commit under live traffic. In the small profile that is 128 KiB in 50 ms, or 1.5 GB in 10 minutes.
That covers its default table of 1 GiB. With a higher memory limit, the buffer now has 8 MiB, which takes the largest step. That costs up to 14 MiB of memory, and more preallocation.
`RepairRateTest.smallProfileWithARaisedMemoryLimitConvergesInTenMinutes` has the steps of the former expected failure. On three processes under live writes, on a busy machine, one run each:

| Buffer | Missed | Rate |
|---|---|---|
| 1 MiB | 0.4 GB | 2.5 MB/s, the limit above |
| 8 MiB | 0.8 GB | 7 MB/s |
| 8 MiB | 3 GB | 8.7 MB/s; stopped after 2 GB |
| 8 MiB | 1.2 GB, in a build with the minimum rate of 16.8 GB | 37 MB/s. The largest table, 16 GiB, needs 29 MB/s; that size was not run. |

**Test.** `RepairRateTest`, with fsyncs of 1 ms and of 100 ms. Both cases fail without the fix.

**On processes.** The script was correct in 3 of 3 runs, and so was its control.
