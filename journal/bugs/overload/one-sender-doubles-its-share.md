# One of 200 senders doubled its share of a saturated disk

Status: fixed.

**Found by** a developer (a model), when a change of the clients' timers made `OverloadTest.clientsShareTheCapacityFairly` fail. The code before it exceeded the limit too, with seed 2 instead of 1.

**Cause.** All senders had the minimum credit of 16 KiB, and sent one call of 11.5 kB in each round trip. A frame may exceed the credit by 8 KiB to end with a call.
So a sender whose rate earned it slightly more sent two calls, and that rate kept its credit high.

**Fix.** While an equal share is below 16 KiB, a credit between 16 and 24 KiB is rounded down.

**Cost.** Beside many small senders, a larger one can get a third less credit than its rate has earned.

**Test.** The existing one. With 200 clients at ten times a capacity of 40,000 writes/s, the highest share of seeds 1 to 3 fell from 1.36, 1.37 and 1.24 to 1.06, 1.08 and 1.11.
It was not run on processes.
