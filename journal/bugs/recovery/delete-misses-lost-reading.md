# A reading returned after a delete without a version, following a recovery

Status: fixed.

**Found by** an independent reviewer (a model), in the list of limits of 0.4.0.

**Symptom.** A recovery lost a saved reading. `delete(key)` found nothing, and answered `SAVED`. The lost directory returned and wrote the reading back.

**Cause.** Such a delete promises to cover every saved version, but reads only the homes. After a recovery they need not have the highest one.

**Fix.** The delete is refused if the key's homes have changed at the end of a recovery, or later. The error asks for a version or a reset, which both state what they cover.

**Rejected by reasoning.**
- *Require a version always*, as RESP does. It breaks programs in clusters that never had a recovery.
- *Let the delete write a reset.* That rejects the meter's later readings.
- *Refuse write-backs for deleted keys.* A key that no home has leaves no tombstone, and repair would spread the record once the node is a home again.

**Cost.** The refusal is permanent, because no node can know that a lost directory will not return. The ring stores only a partition's last change, so a later ring change extends it to the keys that move.
Clients of 0.4.0 do not check.

**Tests.** `MissedRecoveryTest.deleteWithoutAVersionIsRefusedAfterARecoveryAndAResetErasesTheLostReading` replaces the expected-to-fail test, which asserted `SAVED` in the same execution.
`onlyKeysWithChangedHomesNeedAVersionAfterARecovery` uses clients that were idle during the recovery.
