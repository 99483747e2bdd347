# A node reports its own pauses in surveys

Status: current.

## Problem

`BUSY` for silence is an observer's own assessment, and is not gossiped. With no page open, a pause of 10 s was in the
history of 7 of 30 nodes, and never in that of the paused node. The timeline painted all time without a record as `ALIVE`.

## Options

Only the last one was built; the costs of the others are calculated.

| Option | Cost at 1,000 nodes | Why not |
|---|---|---|
| Observers gossip `BUSY`, or the node puts its last pause in its record | 9 datagrams on every node for each pause, and a new incarnation | Pauses come when machines lack CPU, and then many nodes have them. It also changes the record in every datagram. |
| Heartbeats forward recent pauses, as they do the totals | About 600 bytes on every node for each pause | A node that is paused or cut off at that time misses it, so it needs a pull as well. |
| **A survey's answer lists the node's last 8 pauses** | No datagram; 11 bytes in each answer, and 12 for each pause | |

The history is only ever read together with a survey, so it is complete whenever it is read. A pause is a gap between the
node's own heartbeats at which an observer's phi would reach the `SUSPECT` threshold. The answer has ages instead of
times, so clocks need not agree, and a count, so the reader knows which pauses are new and how many did not fit.
The asking node sets a bit of the survey ID from feature level 4; release 0.3.0 never sets it.

The timeline is green only for a second in which the serving node ran and heard the node, or the open page got its answer.

## Limits

A process that ends takes its list with it. If no survey came in between, its pauses remain only in its observers'
histories. The others show `DOWN`, after a blank timeline.

## What failed

The first version replaced every `BUSY` event within a reported pause by the exact one. Eleven pauses in a row made the node
report sustained lag, which is `BUSY` too; that event was deleted, and the pause had no end. Events now say whether they are silences.
