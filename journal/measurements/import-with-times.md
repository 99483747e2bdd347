# Import before and after the fixes of its times

Status: current.

One million keys, three nodes on loopback, and `lumen import` of 0.4.0 and of the fixed build in turn, three times each. The rows were already stored.
The machine's 32 CPUs had a load of about 110, so the elapsed times show little; the command's own CPU time is the better figure.

| File | CPU s, before | CPU s, after | Elapsed s, before | Elapsed s, after |
|---|---|---|---|---|
| A CSV export | 14.5, 12.3, 13.0 | 13.7, 12.1, 11.8 | 3.8, 5.5, 5.6 | 3.6, 7.6, 6.9 |
| A JSON Lines export (98 MB before, 116 MB after) | 11.9, 12.0, 11.6 | 12.3, 11.7, 12.6 | 3.7, 8.1, 9.3 | 4.4, 8.0, 10.6 |
| CSV with `--time-format iso`, which now reads each key | 26.7, 26.4, 31.0 | 29.4, 30.8, 33.8 | 17.0, 21.9, 30.7 | 17.7, 21.2, 25.2 |
