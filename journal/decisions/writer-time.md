# The writer's time of a reading

Status: current.

**Problem.** A cut-off by the homes' clocks makes the bill depend on the ingest lag, and a backfill would count as a returning meter.

**Design.** The time replaces the receive time, so the silent listing, exports and cut-offs need no second field. Two values of one version are still ordered by arrival, which the trailer's 21 free bits keep as a delay.

| Option | Verdict |
|---|---|
| The router stamps the delay, so that homes change no byte | Rejected: a client with a slow clock would win every conflict. |
| Only the router checks the limit of one minute | Rejected: a Java client is its own router, and a clock that is a year ahead would block cut-offs for a year. Homes refuse at two minutes, with `OVERLOADED` and a log line, as for generations. |
| A setting for the unit of the Kafka field | Not needed: 10^11 is the year 5138 in seconds, and 1973 in milliseconds. |

**What failed.** The first commit stamped the log's copy only, so the table lowered a time that was ahead of its clock. `WriterTimeTest` and `FastPathTest` failed until the table stamped too.
It also moved `compareCopies` off the method that the mutation `ANY_RECEIVE_TIME` disables, which its mutation test reported.

**Limits.** The delay saturates after 24 days, so an older backfill seems to have arrived early; that matters only between two values of one version without a majority. An import restores the time as a receive time.
