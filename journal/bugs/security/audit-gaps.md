# Five gaps in the audit log and the role tokens

Status: fixed.

| Symptom | Cause | Fix | Rejected |
|---|---|---|---|
| A stop or crash lost the entries of deletes that later took effect. | An entry was created only with the result. | A delete, reset or administrative command is registered when it begins. The writer logs it as `PENDING` after 500 to 1,000 ms, or when the log closes. Its result is a second line. | A flush at shutdown misses crashes. Logging every start doubles the log. |
| One burst of deletes rotated all ten files away. | The limit counted lines, but an escaped key makes a line 1.7 kB. Each action and result also had its own burst. | A line takes permits in proportion to its length, and a principal's deletes and resets share one bucket. | One bucket for all principals lets one suppress another's keys. |
| A second scan or silent listing of a range had no entry. | A home recognized a start by position 0. | The client marks the first listing, in bytes that 0.3.0 ignores. | A home sees only some pages, so it cannot infer a start. |
| A delete without a version of an absent key was neither refused nor logged. | It ended in the client, after a read. | At feature level 4 the client sends `DELETE_ABSENT` to the homes, and waits for one reply. | A tombstone would supersede a later reading with sequence 0. |
| Removing a role's last shared token failed the reload, and so every later revocation. | A node required a token in each role file. | An empty or missing role file grants nothing. | Requiring an unused token keeps a valid secret on every node. |

Limits: the bursts of seven principals together still rotate the log, and a restart refills the buckets. A client that does not mark its scans is logged once a minute.
Each part of a parallel silent listing has its own entry.

This amends [the audit log's design](../../decisions/audit-log.md).
