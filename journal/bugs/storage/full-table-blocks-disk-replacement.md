# The replacement of a full node filled its table before its copy ended

Status: fixed.

**Found by** an independent tester (a model), on three equal tables that growing values had filled. A replacement stopped at its limit with 64,960 of 72,000 keys, and never voted. Release 0.4.0 has it too.

**Causes.**

1. A client sent a new home also the records that both old voters had refused. That home still had capacity, so it stored larger values that no quorum held, and the client got `TIMEOUT` instead of `OVERLOADED`.
2. A catch-up or a write-back may take a source beyond its memory limit, but a copy had to stay within it.

**Fix.** `WriteRound` withholds a record that every old voter has refused, as it does for a conflict. After its first refusal, the copy to a replaced disk has the allowance of a catch-up,
in memory and on disk. So it can hold whatever a restarted home can. That also narrows the limit of [the equal disk](equal-disk-cannot-replace-a-full-one.md).

**Cost.** A replacement may start beyond its memory limit, as its sources are, and then refuses new keys.

**What remains.**

- The copy of a `recover` keeps the lower allowance, because nothing checks the capacity of its new homes. The aborted command names the node, which needs a higher limit.
- Two sources that have each used up their allowance may have refused different records, whose union does not fit. That needs a node without unused memory; it was not reproduced.
- Clients of 0.4.0 still send refused records, which only the second part then absorbs.

**Test.** `FullTableReplacementTest` has two cases for the first cause, and one for the second. All three fail without the fix.

**On processes,** the report's script passed twice, with 7 replacements each, on busy CPUs.
