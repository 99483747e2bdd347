# Duplicates of a refused write are answered late

Status: fixed.

**Found by** an independent tester of the client and gateway fixes (a model). With a full table, 2,000 duplicates of a new key's reading got `OVERLOADED` after 5.1 s.
Before d7254e3b, that took 0.13 s.

**Cause,** by reading. A refusal decides no later write of a `WriteChain`, so each waits for the round trip of the one before.

**Fix.** A refusal also ends the held writes that were pending at its attempt or are in its request, are not above it, and are at least as large. They were never sent, so the refusal is true.
A smaller record, such as a deletion, may fit, and still has its own attempt.

**Remains.** Refused writes whose sequences do not rise and whose sizes fall still take one round trip each.

**Test.** `WriteChainTest.aRefusalEndsThePendingDuplicatesAndLowerWrites`. The tester's script, with a limit of 1 s, and its control passed three times each. The first run took 0.14 s.
