# An idle router refused new keys for homes that were no longer full

Status: fixed.

Seed 32 broke `AVAILABILITY` once the seeds ended with a replay of old versions: 14 s after the disks of two homes had
been enlarged, the first new key through a node's router got `OVERLOADED`. Earlier seeds read through every router
before they wrote, which hid it.

A router probes a full home only while it has requests for that replica set. After a gap, the first write started the
probe, but was sent at once as `OVERWRITE`, by the old answer. A write already waited up to 250 ms for the probe of a home
that had not voted before the gap. It now also waits for that of a home that was full.

Wrong guess: that the replay's burst had outrun the allocation of log segments. A change to `Admission` did not alter
the failure; the trace showed `OVERWRITE` frames, which only the router chooses.
