# A lower write got `SAVED` after a higher one got `SUPERSEDED`

Status: fixed.

**Fixed** before any release. **Found by** an independent core tester (a model). In the pipeline `PUT 1`, `PUT 3`, `GET`, `PUT 2`, `PUT 4`, sequence 3 got `SUPERSEDED`
and 2 got `SAVED`, while another connection wrote 10.

**Cause.** A [chain](../gateways/false-superseded-in-pipeline.md) compared a held write with its read and with earlier `SAVED` writes only. The read preceded 10,
so the chain took the `SUPERSEDED` of 2 for the effect of 4.

**Fix.** An earlier `SUPERSEDED` or `CONFLICT` also decides the held writes that are not above it. A Kafka record from before a reset is exempt, because its sequence
says nothing about the stored one. It costs a copy of that record while writes are held.

**Test.** `WriteChainTest.aWriteBelowARejectedOneIsSuperseded`. The tester's script and its control passed three times each.
