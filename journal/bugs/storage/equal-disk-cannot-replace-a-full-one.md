# An equal disk could not replace a full one

Status: fixed.

**Found by:** a tester, on three volumes of 60 MiB that new keys had filled. The replacement of a lost disk stayed blocked with `missingBytes=4096`, one segment more than fits.

**Cause.** A copy had the same disk limit as a client's write, so it had no margin. The limit falls by about 1.06 bytes for each new byte, but a batch is charged only 1,
so the sources' last batch can end slightly above it. That overshoot is from arithmetic, and from the fact that batches of up to 20 KB did not reproduce the bug.

**Fix.** As for memory, a copy's limit is above that of writes and repair: it may use half of the recovery reserve. A joiner's check counts on that half, and a member's does not.
Charging the exact growth would not help disks that are already full.

**Limit.** Sources whose catch-ups have used more than half of their reserve still need a larger replacement. The blocked change names the missing bytes.

**Tests.** `FullDiskReplacementTest`; two of its four cases fail without the fix. On processes, the replacement then joined in one run.
