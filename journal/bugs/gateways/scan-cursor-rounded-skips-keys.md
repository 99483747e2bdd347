# A rounded RESP cursor skipped keys

Status: fixed.

**Found by** an independent protocol tester (a model). `scanIterator()` of node-redis 4.7.1 missed up to 4.7% of 50,000 keys.

**Cause.** The library keeps the cursor in a double. A cursor is the 62-bit position of the next key, so rounding up skipped that key.

| Option, compared by reasoning | Result |
|---|---|
| Shift the cursor below 2^53 | In a rolling upgrade, a node of 0.2.0 would silently take it for another position. |
| Send a multiple of 512, which a double holds exactly | JavaScript prints the shortest digits, which are up to 256 off. |
| **End a page at a block of 1,024 positions, send the middle of the block, and round down what arrives** | Chosen. |

**Fix.** `ScanCursors` does so for `SCAN`, `METER.SCAN` and `METER.SILENT`. It leaves the keys of the last block to the next page, and reads on if a
page would not advance. A scan that moves between the two versions can repeat or miss a key only if that lies within 1,536 positions of a page's end,
of 2^48 in a partition, and is not the key at which the page ended. HTTP cursors are documented as strings, and Java's are `long`; both are unchanged.

**Test.** `ScanCursorsTest`: 7 of 8 cases fail if the cursors pass unchanged. The bug's script and its control passed three times each.

**Cost.** One hash for each key of a page; not measured.
