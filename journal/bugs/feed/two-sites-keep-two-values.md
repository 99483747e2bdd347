# Two sites keep different values of one version

Status: open.

**Found by** a review of the known issues (B8). Each site has saved another value of one version. The mirror reports and counts `CONFLICT`, and each site keeps returning its own.

**Why the mirror cannot merge them.** Each site acknowledges without the other, so both values are `SAVED`.

| The mirror could | That breaks |
|---|---|
| Replace one value by the other | "No other value replaces a `SAVED` one", at that site |
| Write one value with a higher sequence | The meter's own next reading, which would get `CONFLICT` |
| Replace the target's value by a conflict marker | P2: an acknowledged value is erased on every home. A mirror in one direction cannot mark the source either. |

Only a marker that is stored beside the value would give an error and lose nothing. It needs a new record format, and a right for a writer to hide saved values. It was not built.

**Test.** `MirrorIT.mirrorReportsWhatItCannotMerge`.
