# An export failed over a link of 10 Mbit/s

Status: fixed.

**Found by** an independent tester of the operator's tools (a model). An export of 150,000 values of 200 bytes failed after 75 s. With `--parallelism 1` it took 77 s.

**Cause.** 16 pages of 2,000 records shared the link and missed their deadline. Each was repeated with the same size and parallelism for 60 s.

**Fix.** `TransferWindow` schedules the attempts of exports and imports. A failure divides the records in flight by 4: first the parallelism, and then the page size,
since one page of large values can exceed the deadline alone. Each success adds an eighth of a page. The oldest request runs first, and its success restarts the timeouts
of the later ones. One timeout ends all requests. A longer timeout alone would only repeat the same congestion.

**Cost.** After an outage, up to about 180 requests pass until the full parallelism returns. An unavailable partition holds up the others while it is retried.
An export that cannot finish may fail later, because small pages still succeed: [beside a full home](../replication/full-home-fails-export.md), with `--timeout 30s`, after 81 s
instead of 40 s, and once after nearly 3 minutes. With no fault, in four alternating runs on a busy machine, a million records took 5.9 to 9.3 s to import (before: 6.3 to 9.4 s),
and 2.8 to 4.1 s to export (3.0 to 5.8 s).

**Tests.** `ExporterTest`, `TransferWindowTest`, and [the import's test](slow-link-fails-import.md). The script and its control passed 3 of 3 runs.
1,200 values of 60 kB took 122 s over the same link, in one run.

When an independent reviewer (a model) undid the fix in `Exporter`, `TransferWindowTest` and `BackupIT` still passed. `ExporterTest` was added, and fails if a retry keeps its page size.
