# A full home and a waiting replacement kept deleted values

Status: open in part; the [known issues](../../../docs/known-issues.md) have what remains.

**Found by:** developers (models), as the limits of [two](deleted-value-stays-on-absent-home.md) [earlier](../ring/waiting-replacement-drops-second-copy.md) fixes.

**Symptom.** A deleted value stayed in the files of a home that had no memory for the key's newer, larger reading, and of a replacement that could not join.

**Cause.** An erasure removes only what has left the table. The full home counted a pull with refused records as complete, and no delete reached the replacement.

**Fix.** `GET_LAST_DELETE` now names the partitions with uncovered deletes. An *erasure pull* updates only the stored keys of those partitions, beyond the memory limit and
into the recovery reserve, as a read's write-back would. A home runs one after a pull that refused a stored key. A waiting replacement runs only these, and drops nothing.
If even that pull refuses a stored key, the delete stays uncovered: the other values are erased once, and this one after the first round without a refusal.

| Rejected | Why |
|---|---|
| Remove a record that both other homes have superseded | A home's version would go back. A read with an early vote from a home that lacked the record, and a late one from this home, would miss a saved write. |
| Replace it with a tombstone | After the loss of both other disks, a key that nobody deleted would be deleted. |
| Let all repair exceed the limit | One delete would lift the limit for the whole table. |

**Cost.** The table can exceed its limit by the growth of the stored keys in those partitions. A source that restarts with an uncovered delete names all its partitions.
At first, an erasure also [ruled out a late move](../restart/late-move-fails-beside-dead-home.md).

**What remains.** A disk whose recovery reserve is used up keeps the value until it gets space, or a smaller reading. That is a known issue.

**Tests.** `ErasurePullTest`, whose cases fail without the fix. On processes, in one run each, the value left the full home after 171 s and the replacement after 201 s.
Without the fix, both still had it after 310 s.

## The remainder, examined again

No change was made; this is from reasoning. The home must remove the old value, has no space for the new one, and must not lower the key's version.

| Option | Why not |
|---|---|
| Let an erasure use the space of overwrites and cleaning | The growth has no bound, so that only moves the limit. Beyond it the log cannot be cleaned, which stops all overwrites and erasures. |
| Store the delete's tombstone | Its sources have overwritten it, so nobody knows which key of the partition was deleted. |
| Store the new version without its value | It is safe, but is a new kind of record that reads, digests, repair, seals, exports and `recover` must each treat as neither present nor absent. |
| Exit, or take a new disk ID | A delete would then take a replica from every other key of the node. |

## A reserve for erasure alone

A catch-up could use all of the disk's recovery reserve, so a home that had missed many writes had no space for any erasure. Erasure now has a further quarter of that reserve, as it has in memory: 1/64 of the records, and at least 128 KiB.
`ErasurePullTest.catchUpLeavesDiskSpaceForAnErasure` fails without it. A full disk holds about 1.5% fewer records.

The first attempt took that quarter from the catch-up. `AdmissionTest` then failed, because a recovery got 3% of the records instead of the documented 1/16.

It moves the limit, and does not remove it: `diskWithoutARecoveryReserveErasesOnlyWhenSpaceReturns` still shows a value that grows by more.
