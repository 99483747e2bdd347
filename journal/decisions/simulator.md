# The cluster simulator

Status: current.

The replication, repair and ring-change code had never run when the simulator was written, and the
simulator's author wrote none of it. docs/simulator.md says how to use it.

All figures are from a shared 32-core AMD EPYC VM whose load average was 50 to 160, so a process
with 11 threads got two to four cores. Compare CPU-seconds, not wall time.

## How to know what is durable

| Option | Verdict |
|---|---|
| Ask the node for its durable commit | Rejected without a run: it believes the code under test, and cannot see a skipped fsync. |
| Check only what clients see | Kept as P3 and P4, but weak alone. A write on one disk shows only if that disk is then lost before any repair or overwrite. |
| Parse commits as the disk syncs them | Rejected without a run: a second reader of the format, blind to cleaning and recovery bugs. |
| Run real recovery on a copy of the synced blocks | Chosen. Blocks are immutable, so the copy is cheap. It takes 27 to 30% of a seed's CPU (Flight Recorder, two profiles). |

The first idea was to accept a quorum in any epoch that was current during the request. A simpler
and stronger invariant holds: at every moment, an acknowledged or read sequence is durable on two
old homes of the *latest* ring that any node has adopted. A destroyed disk counts with what it held.
Checked at each acknowledgement, read and new epoch, it reports a bad ring change in the task that
finalizes it, with no need for a second fault to expose it.

## Does it detect a missing rule?

`scripts/simulate --count N --mutation NAME`; `MutationTest` finds the first seed again on every
build, and checks that this seed passes with the rule in place. Seeds shift whenever the protocol's
timing changes.

| Rule removed | First detecting seed, and check | Share of seeds that failed, in earlier runs |
|---|---|---|
| Fsync before acknowledgement | 1, P1 | 24 of 24 |
| Read write-back | 1, P4 | 19 of 24 |
| Durable-only reads | 1, P4 | 24 of 24 |
| Copying from two sources | 3, P2 | 12 of 150 |
| Epoch fence | 72, P1 | 3 of 100 |
| Joint quorum | 10, P2 | 18 of 200 |

Uniformly random faults were not enough. The first generator detected neither a missing fence nor a
missing joint quorum in 150 seeds each: a joint epoch lasts about 200 ms, and the damage needs two
particular homes to miss a write inside it.

| Generator | No epoch fence | No joint quorum |
|---|---|---|
| Random faults, some triggered by Paxos and copy messages | 0 of 150 | 0 of 150 |
| Also at half of the joint epochs: keep the ring from the leaving home and writes from others | 1 of 200 | 18 of 200 |
| Also 12 writes to that replica set through its own homes, over 1.2 s | 3 of 100 | not counted |

In the first seeds, load also went on after the faults and could overwrite the differences.
Now half of the seeds stop the load first, and 14% of all seeds need background repair to converge.

## Bugs found

No seed broke P1 to P9 with all rules in place. Seeds found the first three bugs. Reading the code
against the invariants found three more, each confirmed by a scripted test that failed before the
fix, and a scripted execution found the fifth in the table.

| Execution | Cause | Fix |
|---|---|---|
| Seed 95, and 4 more of the first 600: `CONFLICT` although a higher sequence was acknowledged before | A lagging coordinator dropped the conflicting record and asked nobody. | It replicates its stored version in that place. |
| Seed 1199: the same, after that fix | A later record of the same batch had replaced the stored version, so no home reported anything higher. | That case is `SUPERSEDED` at the coordinator. |
| Seeds 1160 and 1440: `recover` reports success and does nothing | A node's first census has no candidates, because its links to them are still opening. It could also have dropped a copied directory from the merge. | Recovery waits for those handshakes. |
| A coordinator is rolled back, and only heartbeats had carried its last commit | Heartbeats reached the witness table every 2 s, and never after the next run's handshake. | The handshake reads them first. |
| A source is rolled back to before the joint epoch | It asked only the co-replicas of its old ring, and was verified before the new home could answer. | A reply with a newer epoch makes it wait for that ring's witnesses. |
| A rack is down for 10 minutes, and its machines return 20 s apart: 4 epochs instead of 0 | The brake released while the last machine was still `DOWN` for over 5 minutes. | The eviction delay starts again when the brake releases. |
| Four nodes lose both disks of one rack: the third copy never returns | Every partition had a quorum, so `recover` saw nothing lost, but Paxos had no majority. | A forced recovery then gives up the members that are gone. |

## Failures that were the simulator's

- Seeds 308 and 526 removed a destroyed joiner whose join was then aborted. The cluster rightly
  refused the unknown name, and the simulated operator asked forever.
- Seed 3954, the only failure in the first 5,500 seeds of a long run: a client never served again.
  The wrong guess was that it had forgotten the addresses of aborted joiners. A fallback on former
  members' addresses changed nothing and was reverted. In fact all its seeds and all members of its
  last ring had moved or been removed, the last two within 3 s. The final service check now replaces
  a client in exactly that state, and counts it.

## Runs

Seeds 1 to 10,000 at commit b843ef2 (`--count 10000 --threads 11`): 0 failed, in 755 s and 3,227
CPU-seconds. That is 0.32 CPU-seconds a seed, or 4.5 minutes on 12 free cores (extrapolated). They
covered 119 hours of virtual time, 11.5 M written records, 13.3 M keys read, 25,831 joint epochs,
1,000 recoveries, 700 evictions, 7,238 power cuts of all nodes, and 12,625 erased, corrupt, copied or
rolled-back disks. One client had no live address. `SeedsTest` runs 200 seeds on two threads in 72 s.

After two further changes to routing and repair, seeds 10,001 to 11,000 passed at commit 491b3e0,
and 11,001 to 14,000 at 6361f06.

`scripts/simulate pauses --nodes 1000 --pauses 200` at commit 043a259, 538 CPU-seconds and about 7 GB: 200 pauses of
2 s and 20 of 5 s, 31,637 saved writes and 39,149 keys read, with 0 client errors, 0 `DOWN` verdicts,
0 ring changes, 0 dropped replica writes and 0 repaired records. The load is light: about 30 requests
a second over the whole cluster.

## Still open

- Two nodes that are each asked to `recover` without a Paxos majority, and that do not hear each
  other, force the same epoch number. If their views differ, that epoch has two rings. This was from
  reading. Since [ring-ancestry](ring-ancestry.md), a forced epoch's number is random, and a node adopts only descendants of its ring.
- A rollback is tested only with a healthy network, and so never with a late witness.
- A blocked ring change allocates its ring anew at each retry: 7 to 10% of the seeds' CPU.

## A witness that had only heard heartbeats

A later run of 10,000 seeds failed at 1866 and 7565: a rolled-back disk kept its ID. In 1866 the witness
had restarted behind a partition, and had then received the disk's heartbeats, with their commit numbers,
but no handshake. It looked up heartbeats only for the run of the last accepted handshake, and so
ignored its own evidence. A handshake is now checked against the heartbeats of every other run, and
the membership table keeps the run with the highest commit instead of the last two. The named execution
is `heartbeatsWitnessARunThatNeverCompletedAHandshake`.

## A removal that everyone forgot

Seed 1438, at commit 767cba2, never settled. Of four members one had lost its disk, and the other three
chose the epoch that removed a second. One of them was down before it learned the result; another learned
it, and lost it in crashes before its commit; and the removed node exited after 2 s. Both survivors had
accepted that value, but two acceptors of four cannot know that it was chosen. No answer was wrong, but
only an operator could have ended it.

A removed node now keeps running, and `lumen remove` keeps waiting, until members in two racks confirm
that the ring is durable there. Delaying the reply to an announcement until its commit was rejected: an
unverified node does not commit, and the unanswered request would close its link. `RemovalTest` covers it.
At bf40e62, 10,000 seeds pass.

On commit `a61c1ac`, 0 of 10,000 seeds failed, in 3,563 CPU-seconds.

## Removals that stall in turn

At `305fae3`, seed 2801 never reached a stable ring. Two removals passed the capacity check, an estimate
from average record sizes, and then stalled for lack of memory. The operator ran each again while the other
was stalling, and `remove` is exempt from the backoff, so six joint epochs followed each other.

| Option | Verdict |
|---|---|
| The simulated operator waits longer | Rejected: it changes the test, and a script may repeat the command just as fast. |
| `remove` obeys the backoff | Rejected: only a restart of the leaving node ends it, and that node may be dead. |
| The new home refuses the same copy during the backoff | Chosen. `remove` fails at once and names the node, and the restart that raises its limit ends the refusal. |

## 10,000 seeds on the rebuilt data path

The first 6,000 seeds passed at `95760a4`, and that run was then interrupted. Of seeds 5,901 to 10,000 at
`d5866e5`, **8534 and 8539 fail** `LIVENESS`; no seed violates a safety invariant. Both resemble seed 2801:
the operator repeats `remove` while nodes lack memory or disk, a copy stalls, and the ring is joint after
five minutes: each change is aborted after 60 s, and the next one begins within 2 s.
The refusal above covers neither a full disk nor a copy that differs from the failed one,
which was my guess at the cause. The traces showed another, and the refusal has since been replaced; see
[ring-change-liveness.md](ring-change-liveness.md#one-backoff-for-every-change).

## Seven seeds at 6edc29d

None violates a safety invariant. Each passes on that commit with its own change alone. The first four have
directed tests, in `PrematureRefusalTest` and `StalledChangeTest`, which failed without the fix.

| Seed | Cause | Change |
|---|---|---|
| 6241 | The connections to two homes had been reset, and the third home was stopping. Its refusal came after 0.75 ms, before the others had reconnected, and was final. | A request with an untried home waits until it is 50 ms old. |
| 9056 | The coordinator was the full home, and did not reach one of the other two. The sender took its `OVERLOADED` as final. | A coordinator that is the only full home answers `UNAVAILABLE`, so the sender asks a home with room. |
| 9807 | Beside a full home, the coordinator of an idle replica set still counted another as not voting after 11 s, and sent `OVERWRITE` right behind the new probe. | After an idle period, such a write waits up to 100 ms for that probe. |
| 3197 | A node lost its disk while its removal lacked capacity. The repeated `remove` suppressed the replacement, so its partitions kept two copies. | The replacement begins if no other change can. |
| 1918, 9811 | The check under lasting faults gave a node 5 minutes to return, although its eviction as `SLOW` delays that by 30 minutes. | Checker; see [test-changes.md](../bugs/reviews/test-changes.md). |
| 9440 | The only node that had learned a joint epoch lost power before its commit. All nodes served in the previous ring, and the check waited for the forgotten one. | Checker, likewise. |

The first fix of 9807 covered only senders that are not a home. The seed passed because its execution had
diverged; the directed test did not.

In 1918, a node reported `LARGE_PACKETS_DROPPED` just as a one-way partition of 9 s ended, and
was `SLOW` for about a second. Its eviction fell due in that second, so it got the backoff of a slow node,
although it had been `DOWN` for the rest of the delay. That was first left as it was. A `SLOW` node is now due
only once it has been `SLOW` for half of the delay in total. Evicting it without the backoff was rejected by
reasoning: it would rejoin at once, so its partitions would be copied twice for nothing.

## Four seeds at 6e89686

Of 10,000 seeds, 12 failed at 388f65b, 7 at 6edc29d and 4 at 6e89686. None of the four violates a safety invariant.

| Seed | Cause | Change |
|---|---|---|
| 8783, 9131 | A node's handshake had reached a run that then crashed. The half-open connection kept its precedence over the new run's connection for up to 10 s. | A handshake loses its precedence after 1 s. The case in `SimultaneousConnectTest` failed without that. If both ends yield at once, both connections close and the link reconnects. |
| 9779 | A false report. A held `HELLO` blocked the client's link to a home, but the checker counted a rule only after it had matched a frame, and the client had not learned of that home. | Checker; see [test-changes.md](../bugs/reviews/test-changes.md). |
| 4046 | With credit of about one frame, a coordinator on a slow link received and replicated in turn, at 671 of a possible 1,000 writes/s. The first guess, spreading over three coordinators, was wrong. | A standing queue of forwarded writes uses frames of a quarter of the credit: 972 to 980 writes/s (`SlowCoordinatorLinkTest`). Half of the credit gave 850. |

Not investigated: 8 new forwarding clients on three nodes limited to 2,000 writes/s get 315 to 385 writes/s in the
simulator; before the fix of 4046, 73 to 218.

Not changed: in 9779, `RemoteDirectory` polled one address at a time for up to 6 s, so it missed the one reachable node,
at a reused seed address. The client recovered 100 ms after the hold ended.

Seeds 1 to 10,000 pass at d3b3134.

## Seeds from 7d6ad20 to f45c653

| Commit | Seeds | Failed | Causes |
|---|---|---|---|
| 7d6ad20 | 4,000 | 0 | |
| 1ea4642 | 3,500 | 29, 404, 1680 | `SeedRun` did not wait for a rightful eviction ([test changes](../bugs/reviews/test-changes.md)) |
| 19dbbe2 | 10,000 | 2041, 5188, 8715, 8993 | [A slow relay](relays.md#a-relay-that-is-itself-the-limit); see below; the checker; [forwarded credit](flow-control.md) |
| 1243477 | 10,000 | 5821, 8715 | A slow relay; the checker |
| d138810, and again fd6c1b7 | 10,000 | 8715 | The checker |

f45c653 only adds the exemption for 8715, whose client reaches no address that it knows. That seed was rerun and passes.

**Seed 5188 was not fixed; later commits reorder it.** All its nodes were at their memory limit, and the copies of two ring changes
stalled in turn. Each was aborted within 60 s and had a growing backoff, but one often began as the other ended, so the ring was
joint for four of five minutes. It was [traced and fixed later](../bugs/ring/stalled-replacements-keep-ring-joint.md).

## Seeds at ab46889

Seeds 20,001 to 20,800 passed, in 168 s on six threads.
