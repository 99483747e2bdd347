# Keys with equal hashes were not copied, and were lost with one disk

**Found by** an independent storage tester (a model). It constructed pairs of keys with one XXH3-64, sequence and value. A home that missed
them never got them, `verify` found no difference, and after two disk replacements they were on no home.

**Cause.** A digest is the XOR of a public hash of each version, so such a pair cancels. Addition would not help, because the writer also
chooses the sequences.

**Fix.** The copy of a ring change uses no digests, so no saved write depends on a hash. See
[the cost](bug-duplicate-renews-receive-time.md).

**What remains.** Catch-up, background repair and `verify` compare digests, so a home that has missed such a pair gets it only by a read.

**Tests.** `EqualHashTest.replacedDiskCopiesVersionsThatCancelInTheDigests`, which fails on the old code.
