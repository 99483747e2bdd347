# Power cuts and aligned bursts on 30 machines

Status: current for the commits that it names.

Two goals, at the fleet's load per node:

- After a power cut of all machines, writes succeed within 10 s of the processes starting, and every
  meter reads back. At commit 4cc93a6 this took 15 s (`fleet.md`).
- New clients on new nodes fail no request when each 15 s interval's writes arrive within 3 s.

Both were met in 3 of 3 trials at commit bdbb08d. These runs changed nothing in the product.

## Method

30 one-core AMD EPYC virtual machines with 4 GiB, in three racks, from the tarball with its AOT cache, with
TLS and default settings. The machines share hosts, and their network is a user-space tunnel. fsync
latency was not measured on them; `peers.md` has it for two-core machines of the same kind. Each of two
four-core load machines runs one Java client with batches of all keys, so together they send 270,000
writes/s and 40,000 reads/s:

    lumen bench --seed HOST:7400 --credentials DIR --meters 4000000 --share-count 2 --share-index I \
        --write-rate 135000 --verify --histogram FILE

## Bursts

With `--burst 3 --start-at TIME`, the rate is 1.35 M writes/s for 3 s of every 15. Each run has new processes
and empty data directories, and starts within 30 s of `lumen init`.

| Bursts | Writes | Errors | Wrong answers | Write p50 | Write p99 | Slowest write |
|---|---|---|---|---|---|---|
| 6 | 24.3 M | 0 | 0 | 28 ms | 2.08 s | 2.24 s |
| 3 | 12.15 M | 0 | 0 | 23 ms | 1.51 s | 1.69 s |
| 3 | 12.15 M | 0 | 0 | 403 ms | 1.68 s | 1.79 s |

In the first run, the first burst took up to 5 s to drain and had the slowest write. The worst second of
the second burst had a p99 of 130 ms on one load machine and 639 ms on the other. The deadline is 5 s.

Two more runs do not count. Our script started one of the two clients before its seed was listening, and
it exited. The other client, which is half the load, had no error.

## Power cuts

With `--silent-percent 50`, spread over 90 s (the first run) or 110 s (the second), so that later writes cannot
hide a lost one. The load runs through the outage. A cut kills all 30 processes without closing their
connections, and drops unsynced writes. All processes start again within 0.3 s of each other, with
400,000 records each. Times are from the first start, and come from a timeline of whole seconds.

| Cut | From the cut to the start | First acknowledged write | Last failed request was due | Write p99 in the next second |
|---|---|---|---|---|
| First run | 5 s | 5.2 to 6.2 s | before **7.2 s** | 37 ms |
| Second run | 1 s | 4.1 to 5.1 s | before **7.2 s** | 32 ms |
| Second run, 52 s later | 1 s | 4.9 to 5.9 s | before **7.0 s** | 213 ms |

- After each run, all 4 M meters read back at least their acknowledged version, and no answer was wrong.
- The first run had 3,474,632 `UNAVAILABLE` and 78,094 `TIMEOUT` outcomes, and the second 3,965,612 and
  154,948. All were due between a cut and the time in the table.
- One node's log of the first cut: the resource plan at 1.9 s, listening with its log replayed at 3.4 s,
  `CATCHING_UP` at 5.8 s, and voting at 6.4 s.
- The timeline shows 4,000 to 7,000 acknowledged writes 4 s after each cut, while no node was voting. A
  call completes with its slowest record, so we take these to be records that were saved before the cut,
  in calls whose other records timed out. The table does not count them as first writes.
- The cut did drop unsynced data: the text log that we inspected, on the same file system, was empty afterwards. It
  keeps `O_DIRECT` writes, which the record log uses, so these runs test recovery and not fsync.
  `power-cut-test.md` covers that.
