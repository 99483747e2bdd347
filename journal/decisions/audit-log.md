# The audit log

Status: current.

**Problem.** A delete or a full export left no trace.

## Who logs

The node that a client talks to, because only it knows the principal. Requests of nodes are never logged.

| Option | Why not |
|---|---|
| Carry the principal in forwarded frames, and log at the homes | Routers merge the records of many callers into one frame, so it would need a field in each record. |
| Let the Java client report its deletes | A client could omit them. |

So a delete on the direct path has three lines, each with one home's vote. There are two hooks. `AuditedBackend` wraps a RESP or HTTP
connection's backend. `FrameAudit` sees a client's frames and their replies; for a frame without a tombstone it adds one count.

The first version matched replies by request ID and trusted the IDs. A client that repeated one would have replaced a pending entry, so IDs must now increase.

An export's frames are those of a scan, so the exporter appends a byte, which 0.3.0 ignores. A client that omits it is logged as a scan.

## Floods

| Option | Why not |
|---|---|
| Rotation alone | A stranger could erase the history with failed logins. |
| One rate limit | A flood would suppress other principals' entries. |
| A limit for each address | Unbounded, with many addresses. |
| Merge equal entries for a minute | A second scan would have no line when an operator looks. |
| Block requests while the log is behind | A full disk or a flood would stop the readings. |

Each principal, action and result has a token bucket. What exceeds it is counted by host, for at most 32 hosts, and those summaries take permits too. An endless flood of one kind
therefore writes 8,640 lines a day.

A bulk import has the same conflict: 40 million tombstones would rotate everything else away ten times. The first 500,000 on each node have their keys, and the rest a count.
The cost is that a writer can hide *which* key it deleted behind that many other deletes, but not that it did.

HTTP authenticates each request, so `auth` is logged when a connection's principal changes.

Three nodes with TLS on one busy 32-core machine, one run each:

| Load | Result on one node |
|---|---|
| `import` of 2,000,000 tombstones | 500,060 lines and 82 MB, whose counts add up to all of them |
| 2,405,000 pipelined `AUTH` failures in 8 s, on two connections | 101 lines, whose counts add up to all of them |
| Median of a serial `EXISTS` before and during that flood | 1.22 and 1.59 ms. Release 0.3.0, which logs nothing: 0.93 and 1.73 ms |

The flood's remaining cost is that of parsing and answering any command.

## Rotation

`java.util.logging.FileHandler` names its current file `FILE.0` once it rotates. Neither it nor Logback's rolling appender sets a file mode,
or tells the caller which entries a failed write has lost. `AuditFile` does this with the JDK's file API, and keeps no open file.

Entries are written after the result is known, and synced once a second. Logging ahead of the action would cost each delete a second fsync.
