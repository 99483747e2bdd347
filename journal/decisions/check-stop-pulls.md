# A full home pulls before another one stops

Status: current. It fixes `totalsHideAMissingKey` and [check-stop-circular-remedy](../bugs/check-stop/check-stop-circular-remedy.md).

## Problem

If two homes of a replica set are full, a stop fails the overwrites of each key that a remaining home lacks. `check-stop` compared each partition's
record count and bytes. Totals hide a missing key whenever another home lacks as much, so it approved unsafe stops. When it did refuse, its remedy was to restart
the home that lacked keys, and two such homes could name each other.

## Options

| Option | Result |
|---|---|
| Compare version listings in the command, as `verify` does | A version entry has no value length, so it cannot tell whether a newer record would fit. |
| A pull with the limits of background repair, which fails the check if it refuses a record | Exact about safety. But a write that timed out on the stopping home alone would block the stop, and the circular remedy stays. |
| **A pull with the limits of a catch-up** | The home stores what it lacks, so the stop becomes safe. Only a full disk can refuse. |

The third makes a check use memory beyond the limit. That is no new risk: the old remedy was a restart, whose catch-up does the same, and so do the write-backs
of any read. What the source has admitted bounds it.

A pull can outlast the command's request. The seed keeps no state: it returns the check's ID, the command sends it again, and the home keeps its pulls by that ID for 10 s
after the last request. So every pull began after the first request. A reply that waits for the pull was rejected, because a request that is old makes
background repair cancel its own pull on the same link.

`HomeComparison`, `HomeUsage`, `RecordCountRequest` and `LinkCheckRequest` are gone. A full home of release 0.3.0 cannot be asked, and does not count.
