# Two faults in the mirror's handling of refused keys

Status: fixed. It is also the entry of `mirror-stalls-beside-two-full-homes`.

**Found by** an independent tester (a model), in [the fix for a full target](full-target-freezes-mirror.md). Neither was released.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a `recover` of the source, the target lacked 78 of 30,000 keys, with a lag below 1 s. | The follower stored the cursor of the `RecoveredException`, which derived from the one that it had advanced past refused records. | It returns to the stored cursor. | `FeedFollowerTest.recoveryAfterAnIncompletePageContinuesFromTheStoredCursor` |
| Beside two full homes, a quarter of the overwrites never arrived. | A new key that only the third home has stored gets `TIMEOUT`, which did not count as a refusal. | Only `UNAVAILABLE` still blocks a range. | `MirrorWriterTest.returnsAfterStoringAllButARefusedRecord` |

Both tests failed without their fixes.
