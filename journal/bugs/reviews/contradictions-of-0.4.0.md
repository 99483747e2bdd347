# Contradictions in the manual of 0.4.0

Status: fixed.

**Found by** three independent reviewers (models), who listed the promises. Each was settled by reading the code, unless the row names a test.

| Subject | What holds |
|---|---|
| A replayed lower generation in the sink | It is `STALE_GENERATION`, and counts as superseded. A missing generation is invalid only once the key has one. |
| `OVERLOADED` | It also means a time ahead of the homes' clocks, and a result that is too large. |
| A deleted reading that `recover` had lost | A delete without a version is refused there, so it does not return. |
| Counts of scans | HTTP's default is 1,000 and RESP's 500. A page has 2,000 keys, or 10,000 silent ones. |
| Silent | At least that old |
| The sink's two timeouts; Connect 3.6 | They add up; it is a minimum. |
| Exports of every release; truncated files | Old reset rows can be conflicts. Only an export has an end mark. |
| systemd | It restarts after every failure but codes 2 and 3. |
| Alerts | Those of failed cut-offs take any node's view. `LumenWritesStopped` ends after 6 hours. |
| A slow set "costs only its own keys"; overload keeps the goodput; an inexact cut-off is `failed` | These stay promises, and the known issues list what breaks them. |

The entries of their bugs settle those on eviction, witnesses, two values, full disks and sizing.
Several vague phrases stay, because nobody has measured them: how much a silent listing raises the latency, and the CPU headroom at a cut-off.
