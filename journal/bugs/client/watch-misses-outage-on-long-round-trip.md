# On a long round trip, one outage stopped a watch for 45 s

Status: fixed.

**Found by** an independent tester (a model). At a round trip of 150 ms, the first event came 47 s after 10,000 meters went silent, and 59 of 100 meters of a later outage got none.

**Cause.** `SilentPass` sent one listing for each run of changed partitions: about 4,000, 16 at a time.

**Fix.** If a summary has more runs than can be listed at once, successive ones are joined with the partitions between them, up to the 2,000 silent keys of one request.
A count skips the listed keys of partitions that it has from the summary. Events still wait for the whole refresh.

**Test.** `ScatteredOutageTest`. In the bug's script the first event now comes after 5.2 s, and 100 of 100 meters have one.

**Cost.** A joined listing also reads the record headers between its runs, so such a refresh can scan the table twice. That was not measured.
