# Five of 2,000 new seeds fail availability or liveness

Status: open.

`scripts/simulate --first 40001 --count 2000` on 14e5db3c. No seed lost data or gave a wrong answer. None of the five is diagnosed, so they have no scripted test yet; seeds shift with each commit.

| Seed | Violation |
|---|---|
| 40262 | A client's read is `UNAVAILABLE` after 0.85 s, although three homes could serve it. That resembles seed 31734 of `requests-wait-for-an-unresponsive-home.md`, so that fix may be incomplete. |
| 40521, 41460 | A write of a load phase is `OVERLOADED` after nearly 4 s, although two homes could serve it. |
| 40386 | A ring change does not end while every node's memory is limited. |
| 41318 | Not every node votes in the stable ring at the end. |

Seeds 30001 to 32000 had six failures on a99c34ce: three were fixed, two were the checker's, and one is a known issue.
