# After a resume, the task stalled until the next commit

Status: fixed.

**Found by** an independent Kafka tester (a model), on Kafka 4.3.1. Records were stored 51 to 57 s after the resume.

**Cause.** The resume's wakeup ends the one poll that had the sink's timeout. Connect calls the task nowhere between that poll and the next, which waits for the next commit.

**Fix.** `PollWatchdog` sets the timeout again and wakes the consumer if Connect has not called the task for 2 s. Its timeout doubles, so that a slow rebalance still ends. Renewing the timeout in `open` and `preCommit`, as the report suggests, covers only the pause; a timer without a wakeup cannot shorten a poll that has begun.

**Cost.** A thread for each task. A resume can take 2 s.

**Tests.** `PollWatchdogTest` covers the timer. Only the script covers its effect on a worker.

**Results.** The script and its control passed 3 of 3 runs each. The script also passed once on Kafka 3.6.2 with Java 17. `outage` passed 3 of 3. Records were stored at most 2.4 s after the resume.
