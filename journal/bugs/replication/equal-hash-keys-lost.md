# Keys with equal hashes were not copied, and were lost with one disk

Status: fixed.

**Found by** an independent storage tester (a model). It constructed pairs of keys with one XXH3-64, sequence and value. A home that missed
them never got them, `verify` found no difference, and after two disk replacements they were on no home.

**Cause.** A digest is the XOR of a public hash of each version, so such a pair cancels. Addition would not help, because the writer also
chooses the sequences.

**Fix.** The copy of a ring change uses no digests, so no saved write depends on a hash. See
[the cost](duplicate-renews-receive-time.md).

From feature level 3 on, `verify` and a second background repair use `KeyedHash`: they scan the records, and hash key, version and value under
seeds that the requester draws for each run or pull. Nothing is stored. The hash is PolymurHash, which the existing hashing library has; it is
no MAC, but the writer chooses its records before the seeds exist, and never sees them. The round starts every 5 minutes, so that its two scans
of about 100 s under load still end within 10 minutes. It runs beside the ordinary rounds, and does not delay them.

`verify` had taken the higher hash for the winner of a conflict, and would have reported one that was resolved meanwhile by receive time. It now
requires only that the homes agree.

**Cost.** Every 5 minutes, a node hashes its table four times: twice as a puller and twice as a source. A write in flight makes about 128 keys be listed.
`verify` hashes every record on every home, 1 MiB in a request. Neither was measured on an idle machine.

**What remains.** The catch-up after a restart uses the stored digests, so a home that has missed such a pair votes without it until the next keyed
round. Two other homes hold it meanwhile. By the pacing, a node with more than about 4 million records, or 2 GB, needs longer than 100 s for a scan under load.

**Tests.** `EqualHashTest.replacedDiskCopiesVersionsThatCancelInTheDigests` fails on the old code. `repairBringsVersionsThatCancelInTheDigests` shows
that the ordinary rounds miss the pair, and that the keyed one sends only it. `ReplicaSetComparisonTest` covers `verify` with both hashes. The tester's script and
its control each passed three times. On three processes with 200,000 keys, of which one had missed 100 pairs, `verify` reported the 200 keys. The home had them
298 s after its restart.
