# Five errors of the manual

Status: fixed.

**Found by** independent testers (models), who followed the manual. Each fix changes only the text. None has a new test.

| Error | Fix |
|---|---|
| The swap example of `resp.md` raised the generation of the key that its five client examples write, so they failed. | The swap has its own key. |
| The deployment's `*.token` did not install `named.tokens`, so the node refused every named token. | The pattern matches it. Nodes still do not compare their token sets. |
| The sizing table did not mention cut-offs, or the alert at 80% of the table. | It names both. |
| A pattern's `?` matches one byte, so `S?d-*` misses `Süd-1`. | `versions.md` says so. |
| `resp.md` said that redis-py reports no error in a rolling restart. | That holds only for its cluster client. |
