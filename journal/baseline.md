# The baseline

Speed work is measured against **e516666**, tagged `baseline`. It is the first commit on which the whole job runs on a
cluster and `hopcheck bench` checks every answer. The command itself landed two commits earlier (40b9a81), but its
generator still mislabelled one planted fault, so a run there can end in "wrong answer" through no fault of the service.

The baseline already has the final shape of the cluster and the compact tables, and its engine is exact. What it lacks is
every shortcut: a broad change visits its classes one by one, which takes seconds at full size. With 20 broad changes a
second it can't keep up at all, so a comparison on the standard wave says only "never" against some milliseconds.
Comparisons therefore use `--broad 0`, a smaller `--scale`, or the engine alone. [The earlier figures](measuring-0.7.0.md#earlier-releases) have one.

## 0.2.0 against 0.3.0

0.2.0 (2efd08a) and 44a32d9 ran in turn, on three seeds each, with nothing else running. Answers were checked against labels only. Times are in milliseconds.

| | p99, 0.2.0 | p99 | longest broad, 0.2.0 | longest broad |
|---|---|---|---|---|
| `gate`, 15 s | 945, 524, 463 | 39, 71, **1,626** | 1,661, 890, 730 | 153, 185, **1,776** |
| `timed`, 15 s | 338, 60, 77 | 59, 61, 63 | 665, 228, 124 | 118, 89, 101 |
| `mesh`, 20 s | 7.3, 7.2, 6.3 | 6.6, 7.2, 6.5 | 20, 24, 19 | 19, 22, 19 |
| `overlay`, 10 s | 107, 232, 240 | 92, 152, 92 | 358, 401, 452 | 258, 348, 161 |

The seeds are 58571, 58671 and 58771 for the first row, and one higher for each next one.

The engine of 44a32d9 had 249,002 narrow changes a second on that machine (201,957 to 284,739), against the baseline's 18,889.
