# A reset that timed out erased later readings

Status: superseded by [versions](../../decisions/versions.md).

**Found by** an independent history tester (a model). A reset timed out at a node that was cut off. Sequences 101 to 105 were then saved on
the other two homes, and vanished when the partition healed.

**Cause.** A marker of generation g+1 outranks all of g, but was stored before a quorum had stopped acknowledging g. An import raised
generations in the same way.

**Fix.** One Paxos instance for each key and generation decides how it ends; [the manual](../../../lumen-core/FORMATS.md#seals) has the steps. A
promise is a *seal*: the home votes for no version above the one that it held. So a sealed quorum knows every version of g that is ever
acknowledged or read, and the reset is proposed only if none is above the version that the request names. A home forgets its Paxos state
when it stores a later generation. Resets and imports both go through `GenerationChanger`.

| Rejected, by argument | Why |
|---|---|
| Seals with no ballots, where each home resolves its own from a quorum's replies | With two resets that name different versions, one home can write the marker and another carry the reading over. A reader sees the key reset, and then the reading again. |
| Removing the seals of a cancelled reset | Another proposer may already rely on them. Only a later generation ends them safely, so a cancellation uses one. |
| The client as the proposer | It would need links to a quorum, and the right to write back. |
| Failing the short form if a write overlaps it | A busy meter could never be reset, and each attempt would use a generation. It names the sealed version in a second request instead. |
| Refusing every read of a sealed key | That fails the other keys of the frame at every reset. Only a key that repair has raised since its seal is refused. |

**Cost.**
- Three commits instead of one: a median of 36 ms instead of 12 over RESP, in one run of 300 resets each on a heavily loaded machine.
- Writes of the key wait during the reset, and for 2 to 3 s more if its proposer dies.
- A cancelled reset uses one of the 31 generations, and the key then counts as reset: its writes take three round trips, and the Kafka
  sink compares timestamps for it, so it takes a record that was produced before the kept reading was stored for an old one.
- A router runs 128 resets at a time, which also bounds an import of reset keys.
- Two frames, the metadata `seals`, and feature level 3. Below that level the marker is written as before, with the bug.

**What remains.** A reset that timed out can still erase the version that it names, even if a duplicate of that was answered `SAVED` later.
A recovery drops the seals of a partition whose quorum it gives up.

**Tests.** `ResetSealTest`; `LifeCycleMutationTest` shows that it fails without the seal, and without each of five rules. The history
checker now requires a new reading to survive an earlier reset that timed out, and the load writes such keys again.

| Check | Result |
|---|---|
| Seeds 1 to 300 with `UNSEALED_RESET`, the old behaviour, and only the new rule and those writes | No failure, so the workload was too weak. |
| Seeds 1 to 100 with `UNSEALED_RESET`, and a client with a timeout of 200 ms and stalled connections | 47 and 75 fail |
| Seeds 1 to 400 with the seal and that client, on two commits | No failure |
| The tester's script, changed to send the version `0:100`, and its control | 3 of 3 runs each |
| A rolling upgrade of 3 nodes from 0.2.0, with resets after each restart | No error; the level rose to 3 |
