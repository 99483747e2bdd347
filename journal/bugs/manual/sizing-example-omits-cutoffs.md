# The sizing example raised an alert, and held no cut-off

Status: fixed.

**Found by** an independent tester (a model). A node that was sized by the example was 80.05% full, and refused the first command of the billing page.

**Cause.** The table equated the records' memory with the limit, and omitted cut-offs, preallocation and the audit log.

**Fix.** It now has a row for the limit, with and without cut-offs.

**Check.** Three processes with `--memory-limit 696m` and 400,000 records of 214 bytes, each with a time and a generation, used 115.0 MiB, which is 87 further bytes for each record. They accepted `--keep 2`, and `lumen_cutoff_capacity_exceeded` stayed 0. No automated test has these figures.
