# Checking 0.8.0

A model helper measured and checked, in the round's last session. "0.7.0" is 62fe8025. 892fd6db has the first three sessions' fixes, and 0dd0814d most of the fourth's.
**Later fixes weren't timed,** among them two in the reviewer (9c2440e1 and 4f3f003a) that bear on the overdue findings and `unchecked` lines below.
Timed runs had an otherwise idle 32-core virtual machine, a fresh one for each batch. All used `--recheck 0`, so answers were held against their labels only. Every run is listed.

## Does every change get its answer?

Full size, on 892fd6db, with `--patience-s 250`. Incidents are `bench larkspur --incident NAME`, and last 14 s. The draw is `bench family --seconds 5`.
**No node died, and no answer was wrong. `pod` and the draw didn't end.** Labels leave about half of these results open, but for `unmodelled`'s, so that check is weak.

| case | seed | changes | unanswered | `too_complex` | p50, s | p99, s | the last answer | verifiers' cores, and GiB at the end |
|---|---|---|---|---|---|---|---|---|
| `unmodelled` | 71117 | 279,540 | 0 | 0 | 0.09 | 9.3 | The longest wait was 11 s. 11,301 were `unknown` for that rule | 18, 8.5 |
| `bad-acl` | 71119 | 281,175 | 0 | 35 | 3.3 | 23 | The longest wait was 167 s | 28, 11 |
| `leak` | 71116 | 280,156 | **13** | 54 | 58 | 196 | | 17, 14 |
| `leak` again, with `--patience-s 520`, on a busy host | 71116 | 280,156 | 0 | 58 | 62 | 302 | About 370 s after the wave | |
| `pod` | 71120 | 292,254 | **165,599** | 9 | endless | endless | Not within 250 s | 30, 30 |
| The draw | 71201 | 100,284 | **83,767** | 0 | endless | endless | Not within 250 s | 31, 19 |

The whole machine's memory peaked at 53 GiB during `pod`, and fell again. The draw's stayed at 30 GiB.
On 0.7.0 the draw had 13,012 verdicts after 8 s, and here 16,516 after 250 s. At that pace it would take over an hour and a half. Neither case was profiled, so we can't say whether it is slow or hangs.

## What the round cost

Full-size `bench larkspur`, old and new in turn, with 15 or 20 s of patience. Waits are in ms. No answer was wrong, missing or `too_complex`, and there was no phantom or miss.
The plain wave takes about 6% more CPU, and verifiers 2 to 3% more memory. Late findings are overdue more often, and by more.

| | 0.7.0 | 0dd0814d |
|---|---|---|
| **`--seconds 30 --seed 5101`:** p99 | 8.4, 8.0, 7.7 | 8.2, 9.6, 8.6 |
| p50 | 2.9, 3.1, 2.9 | 3.0, 3.3, 3.2 |
| The worst second's p99 | 12.3, 10.8, 10.3 | 12.1, 13.6, 13.2 |
| The longest wait | 96, 86, 87 | 89, 75, 74 |
| Cores | 7.9, 8.2, 7.9 | 8.1, 8.7, 8.6 |
| MiB of all verifiers | 5,846, 5,910, 5,868 | 6,012, 6,033, 6,015 |
| MiB of all log nodes | 2,117, 2,238, 2,110 | 2,150, 2,208, 2,220 |
| The load, in seconds | 23, 21, 22 | 19, 21, 22 |
| **`--kill leader --seconds 9`, seeds 81061 to 81063:** the longest wait | 206, 196, 204 | 217, 202, 226 |
| p99 | 106, 95, 106 | 121, 101, 116 |
| **`--if-safe --seconds 8`, seeds 81021 to 81023:** p99 | 40, 51, 151 | 26, 65, 121 |
| p50 | 6.7, 6.2, 6.2 | 6.6, 6.7, 7.7 |
| **`--timed --seconds 15`, seeds 81031 to 81033:** p99 | 63.9, 60.4, 62.8 | 62.7, 61.8, 63.1 |
| `unknown` (`stale`) | 7, 2, 24 | the same |
| Faults answered `unsafe` | 453 of 456, 452 of 454, 431 of 438 | the same |
| Overdue late findings | 0, 0, 1 (by 71 ms) | 0, 2 (by 6.2 and 7.1 s), 1 (by 288 ms) |
| MiB of all verifiers | 6,762, 6,689, 6,743 | 6,919, 6,792, 6,895 |

The stall that earlier sessions saw in the third plain run didn't show. Longer gated and timed waves ran earlier:

| | 0.7.0 | 892fd6db |
|---|---|---|
| **`--if-safe --seconds 15`, seeds 81021 to 81023:** p99 | 44, 66, 102 | 30, 74, 70 |
| p50 | 6.9, 5.7, 5.8 | 6.1, 7.4, 6.8 |
| Cores | 8.8, 8.8, 8.9 | 8.9, 9.3, 9.2 |
| MiB of all verifiers | 5,819, 5,796, 5,801 | 5,938, 5,975, 5,943 |
| MiB of all log nodes | 2,072, 2,228, 2,320 | 2,366, 2,416, 2,498 |
| **`--timed --seconds 30`, seeds 81031 to 81033:** p99 | 61.6, 62.1, 61.7 | 61.9, 63.0, 65.4 |
| The worst second's p99 | 82, 72, 108 | 81, 413, 78 |
| `unknown` (`stale`) | 7, 6, 22 | the same |
| Faults answered `unsafe` | 875 of 879, 868 of 872, 886 of 896 | the same |
| Overdue late findings, which make the exit status 2 | 0, 3, 0 | 1, 2, 4 |
| `unchecked` lines | 0, 0, 0 | 0, 3, 0 |
| Cores | 10.5, 10.0, 10.3 | 10.7, 10.0, 11.4 |
| MiB of all verifiers | 7,559, 7,631, 7,549 | 7,882, 7,770, 7,918 |
| MiB of all log nodes | 2,166, 2,274, 2,229 | 2,289, 2,312, 2,147 |

Of 892fd6db's overdue findings, one came 10.9 s late. The host was busier in that run.

## Memory under churn

`bench larkspur --job churn --scale 0.3` on 892fd6db, seeds 81051 and 81052. Issue 56 had measured 1.57 times on 0.7.0, and 1.10 on 0.6.0.

| MiB of one copy, after millions of changes | 0 | 2 | 4 | 6 | 8 | 10 | 12 | 14 | |
|---|---|---|---|---|---|---|---|---|---|
| 81051 | about 1,230 | 2,030 | 1,830 | 1,655 | 1,662 | 1,679 | 1,850 | 1,766 | 1.44 times |
| 81052 | about 1,210 | 2,515 | 1,716 | 1,962 | 1,770 | 1,772 | 1,763 | 1,748 | 1.44 times |

So it rises at once, and then stays level. [An earlier run](hangs-and-slowness.md#memory-under-churn) had ten times the churn for its scale, but ended at the first audit.
So we ran `bench larkspur --scale 0.005 --rate 3000 --seconds 1320 --seed 81041` once, on four busy cores. That is 4 million changes, or 17 times the churn. All were answered, with a p99 of 23 s.

| resident MiB after | 30 s | 300 s | 570 s | 660 s | 780 s | 1,030 s | 1,330 s |
|---|---|---|---|---|---|---|---|
| The three verifiers | 319 | 379 | 370 | 763 | 932 | 678 | 606 |
| The largest log node | 111 | 331 | 391 | 416 | 420 | 431 | 492 |

Two verifiers jump at ten minutes, which is when the periodic audit comes, and one had come down again five minutes later. There was no second jump at twenty. So we see no leak in the verifiers.
The log nodes still grew. The run was shorter than retention, so it doesn't show that they level off.

## The shared scripts

On a release build of 892fd6db, six at a time on four cores of a busy machine, 414 of 439 passed: 204 of `bugs`' 216, 206 of `finds`' 219, and all 4 of `wrong-answers`. The other 25 were run once more, one at a time.

| scripts | why they didn't pass |
|---|---|
| `readable-by-others` | **A new bug** of this round, [now mended](bugs/time-file-readable-by-others.md) |
| `lagging-switch-never-pages` | **A new bug** of this round, [which is open](bugs/lagging-switch-raises-no-blind-spot.md). 62fe8025 and 7c3bbb71 pass |
| `leaked-default-route-holds-up-verdicts` | An open bug, K55 |
| `unsafe-storm-fills-leader-and-verifier` | [An open bug](bugs/storm-fills-gateways.md). It answered nothing beside the others, and passed alone |
| `chained-backlog-never-drains` | Open, and [ruled to be slowness](bugs/chained-backlog.md). It had no scene at first, and showed alone |
| `per-port-redirects-eat-memory`, `withdrawn-full-table-stalls`, `full-table-never-recorded`, `dscp-marks-in-many-vrfs-are-never-judged`, `backlog-of-slow-changes-stores-no-verdict` | Load: each showed its bug beside the others, and passed alone |
| `audit-after-rollout-eats-memory`, `python-large-call-never-ends`, `stale-supplier` | Load: no scene, and each passed alone |
| `new-nat-targets-starve-questions` | Load, and **never passed here.** Its intents weren't set in time. With longer for those, the idle audit was too slow for its scene, on 0.7.0 too |
| `restore-same-second` | The script, [as for 0.7.0](round-of-0.7.0.md): it kills a second node while the first waits for its `log_id`. It passed alone |
| `vouch-late-copy`, `deadline-is-multiplied`, `revoked-admin-log-status`, `atomic-torn`, `atomic-recorded-twice`, `fpm-never-settles`, `drill-folder-takes-over` | Ruled wrong or outdated before this round. They don't pass on 0.7.0 either |
| `old-chosen-copy-loses-changes` | A fix took its scene away: two nodes no longer go on without `--give-up`. With that flag it passes, on d10447f5 |
| `slow-nodes-hide-backlog` | A fix took its scene away: the nodes' clocks are no longer slow after that restart. `known_issue_nodes_that_reboot_slow…` shows what is left |
| `upgraded-drill-pages` | Not run: it needs a build of 0.6.0. `a_drill_of_0_6_0_stays_silent` is its test |

## Installs

On a1f95e78:

- **Python:** `pip install` from a local git URL, and from a wheel, each into a new environment. Both import.
- **Rust:** `cargo install --locked --git file://…`, and `cargo install --path` of what `cargo package --workspace` made, with its sibling packages patched in. Both ran the README's `check`.
- Those two were built with `opt-level=0`, to spare the machine. **Such a build's verifiers overflow a 2 MiB stack as they start.** With `RUST_MIN_STACK` raised, both ran the demo, and caught all 12 faults. The repository's own profiles all optimise.

On 858ad6ef, a release build by `cargo install --locked --git file://…` ran the demo with no such setting, and caught all 12 with no false alarm.

## Stored data

`tests/stored/0.8.0.tar.gz` was written by a release build of 0dd0814d, in cluster format 2. Its folders open and its backup restores whole, also with the clock 40 days ahead.

The first archive that we wrote failed the test of folders, which expects a page. Its outage comes after a restore, and now [waits for its switches](../docs/faults.md#after-a-restore).
So the writer vouches for them until it has paged, and the tests are unchanged. **While that page waited, `faults` said `alert: firing`** (503f1195).

## Not run

- A leader killed in a timed or gated wave, other failures, storms, the highest rate, other networks and the other incidents. The manual has those from 0.7.0.
- `pod` and the draw with more patience, and any of the five cases on the last commit.
- The shared scripts on any commit after 892fd6db. Their controls, and a verdict decided again from scratch at full size.
