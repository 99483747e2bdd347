# An equal disk was refused beside sources that had used their recovery reserve

Status: fixed.

**Found by** an independent tester (a model), on three volumes of 64 MiB whose catch-ups had used the reserve. The replacement of one was blocked with "lacks the disk space".

**Cause.** [The copy to a replaced disk](full-table-blocks-disk-replacement.md) may use the recovery reserve, but the check before the ring change still counted on a joiner's half.

**Fix.** `CopyChecker` uses the allowance of that copy.

**What remains.** Sources that have used their whole reserve leave no margin, and may have omitted different records. The blocked change then names the missing bytes.

**Test.** The last case of `FullDiskReplacementTest` fails without the fix.

**On processes,** the tester's script passed in one run.
