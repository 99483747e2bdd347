# The fleets after 0.4.0

Status: current.

## Questions, written before the runs

One machine has no real packets, one disk, and no hosts that take CPU time from single nodes.

1. On a fifth of the national fleet, before any speed work: where do a restart, a rack's restart and a lost disk spend their time, and what kind are the errors of new clients with all keys? [The runs of 0.4.0](release-0.4.0-fleets.md) traced none of these.
2. On the national fleet, after the changes: what is the new table, and do 80 and 1,040 new clients with 20 replica sets still get errors? They showed only at that size.
3. On 300 machines, after the changes: do RESP batches still collapse, and do 1,000 new clients get errors? Both showed only at that size.
4. Added after the national run, whose hosts took three times as much CPU time as those of 0.4.0: does a node of that size, with its own 4 cores and disk, vote sooner than with 4fc44505 on the same machines?
