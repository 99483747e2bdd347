# Duplicates of a refused write are answered late (open)

**Found by** an independent tester of the client and gateway fixes (a model). With a full table, 2,000 duplicates of a new key's reading got `OVERLOADED` after 5.1 s.
Before d7254e3b, that took 0.13 s.

**Cause,** by reading. A refusal decides no later write of a `WriteChain`, so each waits for the round trip of the one before.

**Why it is open.** No fix was tried yet.

**Test.** `gateway/refused-duplicates-wait-for-deadline` is expected to fail, as a race. One run after 960e1288 took 2.86 s, so its limit is 1 s instead of the tester's 3 s.
