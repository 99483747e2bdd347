# Commands failed beside one slow disk, or a seed without a ring

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). With a 700 ms fsync on one member, `remove` exited with 1 after 8 of 8 completed removals. A first seed with a hung disk or no ring failed most commands.

**Cause.** A node refuses to serve a ring that it has not stored, so that the client asks another. `AdminClient` threw at the first refusal.

**Fix.** A request that changes nothing goes to the next seed, for up to three refusals, and later requests begin with the seed that answered. The refusal of a change is still final, because another seed
would begin a failed removal or recovery again. `remove` also waits if no seed has stored the final ring yet.

**Test.** `StatusCommandsIT.commandsSkipASeedWithoutARing` failed without the fix. Both of the tester's scripts passed 3 of 3 runs, and their controls one.
