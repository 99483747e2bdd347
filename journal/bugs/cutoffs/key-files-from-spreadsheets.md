# `export --keys` matched no key of some saved spreadsheets

Status: fixed.

A trailing separator, a no-break space or a byte order mark inside the file became part of the key, so the
export was short and exited 0. `KeyFile` now strips them. Several columns, and a list too large for the heap,
are errors, and `--json` has `absent_key_count`.
