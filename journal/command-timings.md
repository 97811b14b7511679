# Timing the other commands

Does each command's cost grow with its job, and no faster? `hopcheck gen larkspur --seed 77` at two sizes, with a release build of
3d14da0 on a 32-core virtual machine whose load average was about 25. One run each. Exit statuses were as expected, but the answers
were not compared with their labels here.

| | 645,000 rules, 2,000 changes | 5.4 million rules, 20,000 changes |
|---|---|---|
| `check` of the wave, base included | 0.35 s, 456 MiB | 4.5 s, 561 MiB |
| `audit` of the files | 0.83 s, 390 MiB | 6.9 s, 622 MiB |
| `load` | 1.0 s | 2.6 s |
| `submit` of one change | 31 ms | 52 ms |
| `submit` of the wave | 68 ms | 0.70 s |
| `watch` of all of it | 68 ms | 53 ms |
| `cut` | 33 ms | 31 ms |
| `audit --server` | 0.55 s | 3.5 s |
| `submit --dry-run` of the wave | 0.13 s | never ended |

For 8 times the rules and 10 times the changes, `check` took 13 times as long. The larger wave had 20 broad changes to the smaller
one's 1, which may explain that. We didn't profile it.

The last row was a bug that no test had reached, since none dry-ran more than a few lines. A gateway stops reading a call that has
16,384 unanswered lines, and it answers no line of a dry run before it has read the input's end. With that mended, 100,000 narrow
changes at scale 0.1 took 1.2, 1.4 and 1.9 s on `peer`, and 2.1, 2.5 and 2.8 s on `larkspur`, at a load average of 43. The aim is 2 s.

## Faults, intents and questions

One run each on a cluster of `larkspur` (seed 14400), with a load average of 100 to 140. The smaller shared its cores with builds, and the larger didn't, so the two can't be compared.

| | 5.4 million rules | 48 million rules |
|---|---|---|
| `faults` | 3.2, 4.9 and 29 s | 2.0, 4.1 and 5.6 s |
| Until `faults --quick` has a rack's outage; its repair; a null route | 1.7; 1.7; 4.0 s | 1.4; 0.1; 0.2 s |
| `show` at position 0 or 1 | 0.3 and 0.7 s | 0.6 s |
| `trace` at position 0 | 0.8 s | 0.5 s |
| `diff` of one route; of an outage and its repair; of the outage alone | 0.3; 4.0; 30 s, incomplete | 0.7; 5.6; 17 s, incomplete |
| `waive`, `waivers`, `alerts` | 0.2 s or less | 0.03 s or less |
| `intents suggest --dst` for one pod; `intents` of its drafts | 4.0; 1.0 s | 7.3; 1.8 s |
| `intents suggest` for everything | not run | stopped after 60 s |

An alert with `--after 2s` came after 6 s at full size, and after 32 s at the smaller. It had waited for the tracker, which a count of prefixes or a `faults` held. Alerts now go by
the last register that was stored.
