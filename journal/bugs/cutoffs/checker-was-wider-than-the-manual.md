# The cut-off checker excused more than the manual

Status: fixed.

`CutoffChecker` watched request frames, and so missed copies, a node's writes to itself, and the record that a parallel phase replaces. It made up for that with wide exceptions.
`CutoffValues` now observes the input of each store's `ApplyHook`.

| Subject | Was excused by | Is excused by |
|---|---|---|
| A losing value | One home that got it late, or any write-back of it | Two homes that hold it, one of them from a late write |
| | Any change of homes, or any home that was `DOWN` or lost | A `DOWN` or lost home, if two homes hold the value or both values are before T. Otherwise *every* home that durably rejected it must be `DOWN`, lost, abstaining, or impaired during the closing. |
| | Any higher version, unless the value got `CONFLICT` | A higher version, only if no home has rejected the value |
| A failure | One abstention anywhere, or any forced epoch ever | The cause that it names: two homes of that partition, a conflict in that partition, or a recovery since its creation |

Seed 91015 failed wrongly, because its conflict was in a key of the life-cycle client, which is no `Meter`. That client's writes are now recorded too.

The comparison showed two omissions in the manual, which are corrected:

- A rejecting home that abstains counts like a lost one. So did one whose page was 2 s late, until [the closing waited for it](losing-value-entered-the-cutoff.md#what-remains).
- One abstention fails a cut-off if another home is lost, or `DOWN` while a new home copies (seeds 81049 and 81111).

It was still wider in two points. "Does not fit" and the cause of an abstention were not compared with the nodes' capacity, [and now are](../reviews/checker-gaps-of-0.4.0.md).
And for a rejecting home that has left the ring, a fault of any home of the partition counts, because the checker does not follow which one has copied the rejection.
