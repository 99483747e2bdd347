# The cost of a replica write

Status: current.

Profiles are of three TLS nodes on a shared Emerald Rapids VM, with the load of the standard run for 5 M meters.

## Budget

Commit 6d7011b8 took 667 ns for each write on each node. The floors are loops in C on the same machine.

| Part | ns | Floor |
|---|--:|--:|
| Table: lookup, comparison, digest and copy | 143 | 50 |
| Copy to the log, times and checksum | 68 | 25 |
| Parsing and hashing keys | 53 | |
| The cleaner's sweep and copies | 38 | 14 |
| Reads, one for ten writes | 54 | |
| TLS input | 88 | 27 (the cipher) |
| Kernel receive | 48 | 27 (the copy) |
| Encrypting and sending replies | 41 | |
| Commits, with the log writer | 39 | |
| Compiler, waits and the rest | 95 | |
