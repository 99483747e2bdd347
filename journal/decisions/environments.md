# Environments

Status: current.

The tests named here failed before the changes, except where a row says otherwise.

| Environment | Choice | Rejected | Test |
|---|---|---|---|
| `noexec` or read-only `/tmp` | The build unpacks Netty's libraries to `lib/native`. | Extracting to the data directory: it may be `noexec` too, and commands have none. | `PackagingIT` |
| JMX, JFR | Their options add a module, and the JVM compares the sets of added modules. The cache is created and used with both. | Only a better warning | `PackagingIT`; the old failure was shown with `-Xlog:aot` |
| `LUMEN_PORT=tcp://...` | Ignored | Taking its port: that is the service's, and may be RESP's. | `EnvironmentIT` |
| Blocks above 4 KiB | Refused at the start | Larger commits, which change the format | `EnvironmentIT`, on XFS. ZFS was not run. |
| Full btrfs volume | The directory is set to no copy-on-write. | Refusing btrfs, the default of several desktops | `EnvironmentIT` |
| btrfs snapshot | The fingerprint has the subvolume ID. | `st_dev`, which btrfs assigns anew at each mount | `EnvironmentIT` |
| A host name on 127.0.1.1 | Refused without `--bind` | Refusing only if a seed is remote: the first node's may not be. | `EnvironmentIT` |
| A user-space proxy | The probe stays connected for 50 ms, and a close counts as silence. | Counting it as a refusal, which is faster: a live node at its connection limit closes too. | `HeartbeatThreadTest` |
| Mapped ports | `--bind-port`, like `--bind` | | `EnvironmentIT` |
| `Content-Range`, gzip | 400, 415 and 501 | Decompressing on the event loop | `HttpConnectionTest` |
| `DBSIZE` | A survey, which fails unless every partition is counted | The gossiped total, which is seconds old just after an import | `StockClientsIT`; not run before |
