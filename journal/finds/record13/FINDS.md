# Finds of the tester `record13`, at c327f1b1

Unchanged release build, on cores 0-7, with the machine's load at 30 to 150. Paths are under `crates/`. No acknowledged change was lost.
The output of the runs is in `logs/`, and the records of the two that failed are in `failed/`. Neither was run again.

## 1. `recent.rs` hides real brief loops (4f3f003a)

`redated-report-hides-loop.py BINARY [--control] [how=...]`, 25 s, with `rig.py`. **Class 2. T3, B7.**
Switch a installs a route that loops with b's, and b ends the loop 12 ms later. a's report loses its `seq` to an unrelated gated change, amid a third switch's untimed reports, so it is dated some 35 ms late.
The script speaks the agents' protocol over HTTP, 35 ms behind, which isn't stale. I didn't repeat it with real agents. The control gates nothing for a.

| loops hidden, of 14 | c327f1b1 | its control | d8e96292 (before the commit) | 0.7.0 |
|---|---|---|---|---|
| 1a. default (`pending`) | 14, 14 | 0, 0 | 0 | 14 |
| 1b. `how=joins` | 14, 14 | 0, 0 | 0 | 0 |
| 1b. `how=vouched` | 14, 14 | 0 | 0 | not run |
| `how=plain`, `broad`, `nat` | 0 each | not run | 0 each | not run |

- **1a.** b's change was gated 300 ms before, and b installs it between the report's own time and its stamp. Both are `safe`, and `watch` adds nothing.
  Cause: `is_alone` sees a pending change only at its gated date, which is outside its window. The check for overtaken installs (gate/src/installs/overtaking.rs) is given `stamp.at_us`, and not the report's own time
  (`note_if_reported` and `note_for_installs` in cluster/src/leader/installs.rs). So it finds b's change installed already. The gap's `unchecked` line used to cover that.
  It isn't the known issue of an agent that stalls: b's progress says that it is uninstalled within the loop.
- **1b.** b has signed off, or is vouched for, and its timed report comes 500 ms late. a's report is rightly `unsafe`, and that true alarm is then **withdrawn**, with no `unchecked` line.
  Cause: `may_hide` decides once, when no present source is behind, and drops the report from `redated`. The later rewind puts b's report before a's stamp.
  It is narrower, since T3 is about switches that report progress. But 0.7.0 kept the alarm, and d8e96292 withdrew it with the line.
- **Fix, not tried:** revert 4f3f003a, which brings back the needless `unchecked` lines. Or give overtaking.rs the report's own time (1a), and keep a withheld report for the rewind window, to be called unchecked if a step that touches it is dated inside its span (1b).
- **Changes to my script on the way:** the first version lacked an agent's opening resync, so no installs were tracked, and 1a's control failed 14 of 14. The second failed 6 of 14, when its starved thread sent no progress within the loop (the known issue).
  The last sends one there. 1a's row is of the last version. The first runs of 1b, and d8e96292's `vouched`, `plain`, `broad` and `nat`, are of the first.

## 2. A phantom loop pages as a stale switch catches up

`catching-up-pages-phantom.py BINARY [--control]`, 55 s, with `rig.py` and `scene.py`. **Class 2, a false page. B7, and docs/faults.md** ("A fault that is only suspected waits for the blind switches on its path").
a's reports are held up for longer than `--after`, while a and b swap routes in a safe order. As a catches up, a critical `HopcheckFault` fires, and is resolved about 0.5 s later. No loop ever existed.

- **It is rare: 2 of 84 hold-ups, in 2 of 9 runs,** so an exit of 0 proves little. Three control runs had none. The first three runs had 6 hold-ups of 4 s, and the others 11 of 3 s.
- I first saw it as the `NOTE: another page` of `upgrade.py --faults`, which doesn't fail that script. The leader was on c327f1b1, and a gateway had been paused. The blamed suspicion was withdrawn.
- 0.7.0 is far worse: over 200 posts of it in each of 2 runs. So this is what a fix has left, and no regression.
- Likely cause, by a quick reading, and not checked: `conditions` in node/src/log_node/pages.rs lists the switches that are blind now, while the sweep reads a cut that still lacks their backlog.

## What ran

| run | result |
|---|---|
| `record9/recorder/all.py --jobs 4`, seed 1 | **Exit 1: 18 of 20 held.** The two failures are below |
| `upgrade.py` from 0.7.0 | Exit 0. 26,787 acknowledged, and 140 of 140 brief loops found |
| `upgrade.py --faults` | Exit 0. 70,423 acknowledged, and 312 of 312 found. Its note is find 2 |
| `soak.py seconds=180 seed=13 logs=3` | Exit 0. 48,698 acknowledged. 11 cuts of all and 9 of one, 2 after a kill, 36 in starts or catching up, 3 backups, 3 recoveries |
| `soak.py seconds=180 seed=4 logs=5 model=posix max_mib=4` | Exit 0. 67,611 acknowledged. 16 cuts of all and 14 of one, 3 after a kill, 53 in starts or catching up, 6 backups, 6 recoveries |

- **`retention-5-power` failed G4, "no recorded", 10 times.** They are two retries of one keyed step of five lines. It was recorded at position 1885, and they were answered when the history began at 4330: `refused`, with no `recorded`.
  That is deliberate since this round: docs/gate.md has it, and so has the test `a_gated_line_that_retention_has_dropped_is_not_said_to_be_unrecorded`. `false` would be untrue there.
  But PROMISES.md's G4 and check.py (line 221) allow an absent `recorded` only for `held` or `deadline`. So G4's wording is broken, and the change of it should be stated.
- **`tls-5` failed L2, "not redundant".** The checker reads `status` once, 1.5 s after the clients end. An automatic split was under way, and `redundant` is false until that ends (`is_cut_for_good`).
  All log nodes were caught up, and both serving shards had two replicas that were. The logs show all four new replicas built within about 6 s more, and L2 allows two minutes.
  So I take it for the checker's haste. But no later `status` was recorded, so the return of `redundant` wasn't seen in that run.

## What didn't run

Other seeds; `upgrade.py` with `--power`, `--members`, `--tls` or `--five`; `soak-beginnings.py`; find 1 with real agents or across a failover.
The recorders don't cover every promise: not wrong clocks, real agents, the proxy, full or damaged disks, or slow readers. Pages are checked only by `upgrade.py`.
