# Overload on real processes, as of release 0.3.0

Status: current.

Unless a row says otherwise, runs have TLS, default node settings, 200-byte values, reads at 4/27 of the usual write rate, and checked reads. Each is
one run on shared virtual machines. Clients do not block.

**12 machines, with one core for each node,** take 108,000 writes/s for 1.6 M keys from 8 Java clients, in calls of 100 records. That is the
fleet's 6.4 MB/s for each disk. The hypervisor caps the disks and links.

| Fault | Result |
|---|---|
| Every disk at 5 MiB/s, and then at 1.6 MiB/s, for 70 s each | 86,000 and 26,100 writes/s, which is 97 and 92% of what the disks can store. 0.01% of the requests are `TIMEOUT`, a separate reader has no failure, and errors end with the cap. |
| One disk at 1 MiB/s, one link at 35 Mbit/s, or one node with 2% of a core | No failure. `SLOW` after 29 to 33 s; the slow disk's keys have three copies elsewhere after 336 s. **Write p99 rises from 22 ms to between 33 and 40, and to 46 in the minute of the eviction.** On two-core machines it rises by at most 1.2 times for disk and CPU, and **2.8 times for the link**. |
| One disk at 4 MiB/s, and 40 s later a second home killed; each set has its own clients, which block | The set stores 9,200 writes/s in the first second, and then 14,700 to 18,400, at least 83% of that disk. The other sets have no failure. |
| Every disk at 5 MiB/s, one rack's disks at 4 MiB/s, or one node paused for 2 s in every 10, for 10 minutes | No eviction, and in the last two no failure |
| Disks at 10.3 MiB/s: four restarts, each gated on readiness; or half of the keys silent for 10 minutes | No failure |

At saturation, three nodes store 1 to 2% less than they do without flow control, which is
[within the noise](flow-control-runs.md#the-cost-of-flow-control-at-saturation). Repair restores 351,000 to
430,000 records/s to an idle node (three runs).

**Three nodes on one machine** have their logs in memory, on 12 cores of a busy 32-core VM. The scripts are in `lumen-experiments/`.
In the first table, `DISK_MB_PER_S=10 faults/flow-control.sh` slows the disks to a peak of 39,000 writes/s, with 1 ms for each commit.
Each case starts new clients in a new JVM, so its first second includes their handshakes.

| Case | Load | Result |
|---|---|---|
| `burst:2`, `:8`, `:200` | 30% of the peak, each 15 s interval's writes within 2 s | No failure. Write p99 is at most 3.1 s. |
| `open-loop:8:2`, `:8:10` | 2 and 10 times the peak, from 8 clients | **83 and 68% of the peak in the first second**, then 95% or more in each. Shares are 0.93 to 1.06 of the mean. No `TIMEOUT`. |
| `open-loop:200:2` | Twice the peak, from 200 clients | **65% in the first second**, then 90% or more. Shares are 0.89 to 1.11. No `TIMEOUT`. |
| `backpressure:8` | 8 producers that block | **79% in the first second**, then 98% or more. No failure. |

| Scenario, with fast disks | Result |
|---|---|
| `faults/flow-control.sh`: the same bursts with all nodes on one core, whose peak is about 480,000 writes/s | No failure from 2 or 8 clients. **From 200 clients, 2% of the requests fail.** |
| `overload/run.sh cpu-quota 15`: 250,000 writes/s and 3,000 reads/s on nodes with 15% of a CPU | One client gets 216,000 writes/s. **200 clients get 138,000**, and 0.4% of the requests are `TIMEOUT`. |
| A 2 s pause of all nodes on two cores, at 300,000 writes/s from 200 clients ([method](../decisions/flow-control.md#real-processes-at-ff02a53-and-f45c653)), three times | No failure, and at most 3% more attempts in the 6 s from its start. The backlog drains in 2 to 3 s. Write p99 is normal in the next second, **read p99 after 3 s more**. |
| `connections/cold_start.py`: 400,000 writes/s from a new client to new nodes, twice | No failure. Write p99 is 196 and 287 ms in the first second, and at most 20 ms from the third on. |
| `faults/memory_limit.py`: uploads, pauses and slow readers in cgroups (v1) of 512 MiB and 1 GiB | No node is killed. The peaks are 443 and 756 MiB, with socket buffers. |
| `scripts/measure_hash_tags`: 0.5 M and 5 M keys under one hash tag, without TLS | Import, join and repair take at most 1.14 times as long as with spread keys. An export takes up to 4 times as long. |
