# A full home missed the 10 minutes for its stored keys

Status: fixed at feature level 4. Below it, a source may run 0.3.0, which has the same bug.

**Found by:** a tester, on processes. A home with a limit of 16 MiB had refused most of 400,000 keys, and then missed 100 deletes and 99 overwrites of keys that it stored.
635 s after its return, 61 of those keys were stale and 71 deleted values were in its files.

**Cause.** Each pull transferred every record that the home then refused, and its watermark stayed. The minimum rate follows the home's own data, so nothing bounded a round.
The missing invariant: the cost of a round must follow the same data as its rate.

**Fix.** After its first refusal, a repair's pull continues with `FETCH_STORED_KEYS`. It lists each stored version in the differing intervals, with the size up to which a successor fits.
The source looks up those keys. It only reports a successor above its limit, which starts the erasure pull as before. Each pull begins with an ordinary fetch, so the next round uses new capacity.

| Rejected, by arithmetic | Why |
|---|---|
| Derive the rate from the source's bytes | A round would take 8 minutes for each source, and resend the refused data forever. |
| Filter `FETCH_CHANGES` by the hashes of the stored keys | The source still scans all its records, at about 15,000 each second for a small home. |
| A second watermark for the stored keys | The first pass is as long as before, and refused live writes can outrun the rate. |

**Cost.** A full home lists all its versions in each round, at the minimum rate. After it has refused a large record, that pull fetches no new key, even a small one that would fit.

**Tests.** `FullHomeRepairTest`, with refused new keys and with refused larger values. Both cases fail without the fix.
On processes, in one run, no key was stale after 90 s, and no deleted value remained after 363 s.
