# Isolating replica sets in the Kafka sink

Status: current.

## The problem

The sink sent one call for each topic partition and poll, and paused a topic partition whose failed
records filled its share of the buffer. That isolates replica sets only if no topic partition has keys of
two sets. With Kafka's default partitioner every one has keys of all sets, so one dead set filled the buffer
and paused everything. A slow set did so sooner: a call ends with its slowest key, so it also held the
healthy records of each batch.

## Options

| Option | Verdict |
|---|---|
| Pause by topic partition | The old design; see above. |
| Keep only the highest sequence of each failed key | Not built: a set has 400,000 keys, or about 500 MB of Connect's objects, and conflicts would go unreported. |
| Spill failed records to a file | Not built: a second durable log, on workers that often have no disk. |
| Learn the failing partitions from outcomes | Not built: a slow set fails nothing, and a paused one answers only after 5 s. |
| **One call for each replica set. Skip a full set's records, remember their offsets, and seek back later.** | Shipped |

## Decisions

- **Limits are fractions of the free buffer** (dynamic thresholds, as in shared-memory switches). A set is
  full when its stalled bytes exceed a quarter of what all stalled bytes leave free, and new writes may fill
  half of that remainder. Fixed shares would be 0.6 MB each for 100 sets, too small for a healthy set's burst.
- **A recovered set takes new records at once.** If it skipped them until the replay had caught up, the replay
  would have to outrun the producers in its time slice. With closed gaps, any share of the time finishes.
- **The latest gap is replayed first,** so a set that is hours behind does not delay one that stalled for a second.
- **A seek forward goes to the last delivered offset, not past it.** Connect records a seek's offset as
  committed, and skips a commit that equals it. This comes from reading `WorkerSinkTask`.
- **The replica set indexes are frozen while there are gaps.** Old indexes still partition the keys correctly.
  Converting the gaps at an eviction would resend five minutes of all sets' records.

The cost is that the skipped range is fetched from the broker at least twice.

`SinkIsolationTest` checks in every step that no unfinished offset is committable and that the buffer
is bounded.
On commit 8fcc7be, the healthy sets stopped at offset 201 of 50,000 beside an unavailable or
unresponsive set, and had reached 28,253 beside a slow one. `KafkaFaultIT` repeats this on a real worker.
