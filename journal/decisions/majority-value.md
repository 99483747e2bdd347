# Of two values for one version, the value that two homes hold wins

Status: current, except that [a tie is never decided](../bugs/history/saved-value-replaced-while-home-is-down.md), [the anomaly of the model is fixed](../bugs/history/read-returns-losing-value.md), and [`CONFLICT` needs a quorum](../bugs/cutoffs/one-rejection-lets-a-cutoff-bill-the-loser.md).

**Problem.** Release 0.3.0 let the earlier receive time, and within one second the hash, decide between two values of one version, on one peer's
word. A value that only one home held could so replace the one that two homes had acknowledged as `SAVED`. It needed no fault: a
[dropped third copy](../bugs/replication/idle-sender-drops-third-copy.md), or a second coordinator whose value reached the third home first.

## The rule, from feature level 4 on

- A write, a `WRITE_BACK`, a repair and a catch-up never replace a value of an equal version. Each home keeps the first that it gets.
- A read that meets two values, in its votes or as a `CONFLICT` of its write-back, answers its other keys first. It then reads the remaining
  keys from all homes (`ConflictPolicy`).
- A pull that meets two values starts the same read (`ConflictResolver`), so the decision is written once. Its source sends every other value of a listed
  version, not only an earlier one.
- Only that read sends `REPLACE_VALUES`.

| The old homes hold | Decision |
|---|---|
| x, x, anything of that version or lower | x |
| x, y, a lower version | None yet: the third home is offered the earlier value by `WRITE_BACK`, and the key is read again. |
| x, y, z | The earliest. None can have been `SAVED`. |
| x, y, and no answer | None yet. The read is retried until its deadline, and a repair in its next round. |
| x, y, and no answer from a home that is `DOWN` or lost | The earlier one. "x was saved on A and B" and "y was saved on A and C" look the same without A. |

A home that is `DOWN` but still votes is asked and awaited, so a wrong suspicion alone decides nothing.

## The model

`ConflictModel` explores every state of one key on three homes, with two or three values and a higher version. Any record can reach any home at any
time, which covers clients' copies in flight, duplicates, write-backs, repair and catch-up. Concurrent reads decide from any records that the homes
have ever held, with the production `selectAction`. One read runs step by step. It has no joint epoch and no full disk; `MajorityValueTest` covers the first.

| Design | Faults | Result |
|---|---|---|
| 0.3.0: the earlier copy wins | None | A saved value is replaced. |
| The first draft: without a majority, the earlier arrival decides | None | **A saved value is replaced.** A read sees x, y and a lower version, and selects y. Then x's copy in flight reaches the third home, and x is `SAVED`. Hence the second row above. |
| A write-back's `CONFLICT` counts as an acknowledgement, as in 0.3.0 | None | A read returns the value that loses. |
| The rule above | None | A saved value stays. P3 and P4 hold. Reads end within three rounds, also with a paused home if the other two have no conflict. |
| The rule above | A home is `DOWN`, or its disk is replaced | A saved value can be replaced. P3, P4, availability and convergence hold. |

**One anomaly remains without faults.** A read sees only y, on one home, and writes it back. Meanwhile x is saved and then overwritten by a higher version, so the
write-back is `SUPERSEDED`, and the read returns y. No home can tell any more that x existed. It needs x and the higher version to be written during one read, and changes no stored
value. Reading again after `SUPERSEDED` would remove it, but could starve the reads of every busy key.

## A joint epoch uses the same rule

The draft kept the rules of 0.3.0 for a joint epoch. But then any read or repair during a join replaces a saved value on healthy homes, and
`WRITE_BACK` has two meanings, although a returning directory relies on it never replacing a value. So the old homes' majority decides there too. A copy still
merges its sources by receive time, and then resolves each conflict that it has met. It does not repeat an undecided read: a ring change must be able to remove a home that
does not vote. 
**That was a loss.** A tester paused one home for 4 s during a join: the copy chose by receive time, its read stayed undecided, and the joiner completed a majority for the rejected
value in 44 of 200 keys. Repeating only the read would not do, because a pull that restarts no longer sees a conflict with the value that it took. So a copy now
keeps the first value like every other pull, and repeats a step until it meets no conflict. A home that is being evicted counts as absent, so that an eviction still ends.


Repeating until the source agreed was wrong too: the next tester stalled a replacement with a full source that could not take the winner, and a removal with a home that sent
only heartbeats. The invariant is that *the new home holds the winner*, not that the others do. So the resolver stores the winner itself, and a step is repeated only while a key has none.
A `SLOW` home that is being removed counts as absent. A removed home that is only paused does not, or the first loss would return.

A recovery keeps the old rules, because it may have no quorum to read from.

## Not chosen

| Option | Why not |
|---|---|
| Every read waits for three homes | A paused home would stall all reads until it is `DOWN`. |
| One round for a batch's conflicts and its other keys | The other keys would wait for the third home too. |
| The pull asks the third home with `INSPECT` | A second copy of the decision, and the reply is not durable. |
| A write waits for the third vote after one `CONFLICT` | It would spare the winner of a race its `CONFLICT`, but stall behind a paused home. Both writers of a race may get `CONFLICT`, and so may a retry of the saved value until the next read or repair. |

**Wrong guess.** That a resolving read needs to send `REPLACE_VALUES` only if its votes differ. A home that is catching up has no vote, so its own value would stay.

**Cost.** Keys without a conflict take the same requests as before. A read of a key with one takes a further round of all homes. No time was measured.
