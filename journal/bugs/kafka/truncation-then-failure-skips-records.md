# A task that failed right after a log truncation committed unstored records

Status: fixed.

**Found by** an independent tester of the clients (a model). After an unclean election, an invalid record failed the task. After its restart, the 200 readings of that poll were missing.

**Cause.** The cursor takes the epoch and end of a poll before its records are in batches. Connect commits when it closes a failed task, and its consumed offset still belonged to the old log, so nothing limited the commit.

**Fix.** A task that fails while it sends a poll commits nothing more.

**Cost.** Its restart repeats the records since the last commit.

**Test.** `SinkRebalanceTest.taskThatFailsAfterATruncationSkipsNoRecord`.
