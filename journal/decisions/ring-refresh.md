# A client that never fetched the new ring

Status: current.

`RingChangeIT.joinsAndRemovesConcurrentlyUnderLoad` once failed on two busy cores. With 32 busy loops on
the same two cores it failed again: the nodes finished each ring change within a second, but about half
of the client's requests failed from the first join to the end, 8 s after the last change.

Every reply announces its node's epoch. On a newer one, the client abandoned a refresh that was over
50 ms old and asked the announcing node instead, on a new connection. A client whose refresh took longer
than that never completed one while replies kept arriving.

| Rule | Failed requests of that test, 32 busy loops | Failed writes of `RingRefreshTest`, of 24,000 |
|---|---|---|
| Switch the source after 50 ms | 5,683 (one run) | 4,911 |
| Double the 50 ms at each switch | 776, 315, 0 | 0 |
| **Switch once for each refresh** | 0, 0, 0 | 0 |

The winner's cost: if the announcing node stalls right after its reply, the refresh waits out its
timeout of 1.5 s.

A first simulator test with one record for each write passed without the fix: an outdated ring fails a
batch when its records now belong to different replica sets. With 40 records, one-way delays around 30 ms
or less passed as well, and 60 ms failed. The process runs used `taskset` on a shared 32-core AMD EPYC VM,
with the data on tmpfs.
