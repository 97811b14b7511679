# This round

The round has four sessions. All helpers and testers are models.

## Session 1 of 4 (2027-01-08)

It closed most of 0.6.0's known losses and wrong answers, by design. There was no speed work. The protocol is 10.

| design | journal |
|---|---|
| Pages come from what is owed | [pages-from-what-is-owed](pages-from-what-is-owed.md), [samples-and-alerts](samples-and-alerts.md) |
| The cluster file names the log | [the-file-names-the-log](the-file-names-the-log.md), [access-by-role](access-by-role.md) |
| One measured time | [one-measured-time](one-measured-time.md) |
| The agent names nothing | [pending-values](pending-values.md), [agent-small-fixes](agent-small-fixes.md) |
| Lowered filters can't be edited | [lowered-filters](lowered-filters.md) |
| A blind switch may have any tables | [blind-switches](blind-switches.md) |
| One list of what a switch owes | [owed-reports](owed-reports.md) |
| Sizes, and the console | [limits-while-reading](limits-while-reading.md), [one-standing](one-standing.md) |

Each design was then tried by a tester who hadn't written it. Every one of them found something, and most of that is mended.

**The designs were meant to delete twice what they add, and didn't:** 682 files changed, 31331 insertions(+), 17557 deletions(-), with tests and docs.

**What it cost the wave.** `hopcheck bench larkspur --seconds 30 --seed 5101 --recheck 0`, at full size, in turn, on an idle machine of 32 cores. No answer was wrong.
Gated and timed waves, a sweep beside a wave, and a new leader's first reading of the filters weren't timed at full size.

| | 963d1b16 | bc1a476f |
|---|---|---|
| p99, ms | 6.61, 6.96, 6.53 | 6.28, 5.97, 6.10 |
| Longest wait, ms | 41, 34, 33 | 36, 29, 36 |
| Load, s | 18.2, 18.5, 17.0 | 17.0, 17.0, 18.3 |
| The leader's cores | 1.79, 1.81, 1.76 | 1.90, 1.92, 1.69 |

**Stored formats,** all added to what 963d1b16 wrote. No folder that has them is in the tests yet.

| format | commit |
|---|---|
| The claims `Lowered` and `Filter`; `Multipath`; a judgement's `detail` | ffadd6a8; 2a11ceb9; 0976d75e |
| `log_id`, a backup's file `cluster`, the values `drill` and `rolled-back`; `Condition::RolledBack` | 7dabdd4a, f969fe4b; 5005f61e |
| Certificates with `own_rules_only`, and `revoked.crl` | ce2926fd |
| `Timing::Lagging`; `time.level` | 7927bb1f; df69224f |
| `gate.owed`; `gate.held-lines.N`; `Reason::Pending`; `Ground::Step` | 1404738c; e25a6e92; 8efd4ed0; d03a8386 |
| The blobs `pages` and `swept`, and the copies `pages-N`. Optional fields of `pages` and the outbox | b71375d1, and up to the session's end |

**The shared scripts:** 211 of 219 pass on e3536d85, and the four new ones do. Of the rest, five were ruled wrong or outdated in the last round.
`revoked-admin-log-status` calls from the node's own machine, which L85's ruling allows. `watchers-use-up-leaders-files` missed its 15 s under load, as it did in the last round, and passed on the idle machine.
`drill-folder-takes-over` can't set its scene without `--drill`, and a copy with that flag passes.

**On working.** Nine builds at once took the load to 100 and more, so that a small change took four minutes to compile, and incremental caches nearly filled the disk. A hub file that was held for 20 minutes held up three others.

## Session 2 of 4 (2027-01-08)

The first 50 minutes went to the wrong answers that session 1 had left. Then the new engine went into service. The protocol is 11.

| work | journal |
|---|---|
| Old disks that missed a rollback's halt | [the-file-names-the-log](the-file-names-the-log.md) |
| Missed pages, and one rule for alerts | [denies-and-overlaps](denies-and-overlaps.md), [alerts-follow-destinations](alerts-follow-destinations.md), [past-the-bounds-of-a-sweep](past-the-bounds-of-a-sweep.md) |
| Most clocks being wrong | [time-that-does-not-step](time-that-does-not-step.md) |
| The new engine | [trials-before-the-join](trials-before-the-join.md), [the-join](the-join.md), [exactness](exactness.md), [audits-by-marks](audits-by-marks.md) |
| Slow steps leave the line | [snapshots](snapshots.md), [off-the-line](off-the-line.md), [promises-under-slow-steps](promises-under-slow-steps.md) |
| Waiting for installs | [installs](installs.md) |
| The proxy | [proxy](proxy.md) |
| The path and the rate | [leader-cost](leader-cost.md), [gateways-in-rounds](gateways-in-rounds.md), [one-feed-for-watchers](one-feed-for-watchers.md) |

**Speed work began while narrow rests of those fixes were known,** by reading, and 14 minutes before installs had landed. One helper stayed on the rests, and mended five. Those left narrower ones again, which [the known issues](../docs/known-issues.md) list.
Five rows became assumptions: backups of 0.5.0, its idle rules, an `expect` that had aged out, a link's prefix on a switch that declares no interfaces, and log nodes that start slow.

**Stored formats.** Session 1's builds can't read a folder that has the first. No folder with any of them is in the tests yet.

| format | commit |
|---|---|
| `Record::Committed`; `Record::Lineage` and `Record::Offered` | 5c9107f0; 4cc1692c |
| The blobs `gate.installs` and `gate.installs.N` | 01e8dc75 |
| Optional fields of `pages` and the outbox | 8e7f9b2d, 5077ead8, 2e047d09 |

### What comes next

1. **The known issues' wrong answers and pages.** Above all: a proxied switch's record can be stale with no blind spot, and seed 706 of `paging::alerts` sometimes stops firing. None has an expected failure yet.
   Overloaded timed benches counted one wrong answer in four runs of six. It is probably an overdue late finding, but nobody kept the text.
2. **`larkspur` and `mesh` must be no slower than on 963d1b16:** plain, timed, gated, at the highest rate, and with a node killed. The gate is worst.
3. **Exactness.** Only 2 million of the 50 million steps are on the last fix. Nobody has read `core/src/audit/search` a second time, decided a full-size verdict again, or built the second judging of cleared steps in service.
4. **The engine:** a bound on upkeep, broad steps with no finding beside a large fault, sweeps beside rewrites, and audits of networks with many filters. Sweeps still load a copy of each shard. `judge_if_quick`, `judge_unless_slow` and `Reviewer::limit_depth` have no callers but tests.
5. **The path:** the window by batch, other threads for copying, a fast path for gated changes, and splitting `Leader`. No target of issue 47 is met.
6. **Controllers:** T16 on free cores, gNMI's forwarding tables, and rolling upgrades. Nobody but its author has tried the proxy.
7. **The docs** get their helper.

**On working.** The load reached 500, since several people ran full-size networks at once. Two messages on the board were read too late, and an untracked file broke main for four minutes.

## Session 3 of 4 (2027-01-08)

Session 2 ended with a false `safe` that the soak had just found, and without its figures in the manual. This one begins with the known wrong answers, and then `larkspur`'s and `mesh`'s slowdown.
