# operator6, on fdfba016

Run `python3 SCRIPT BINARY [--control]`. All need an Alertmanager on the PATH, and 5 to 7 need `OLD_HOPCHECK` (0.7.0).
All are class 2. Each showed in every run (two or more), and each control exits with 0. Causes and fixes come from reading.

## 1. namesake-replaces-lost-alert.py

**F11, F6. 0.7.0 has it too.** "leaf1 has no route" is one id for all prefixes. The backup has it for a prefix that is long gone, and it has fired since for another.
Right after the restore the alert names the backup's prefix. Once the other switches resync it is **resolved**, though the real outage stands and leaf1 hasn't resynced. It pages again at leaf1's resync.
With `PHANTOM=1` the backup is clean, and a phantom of half-resynced tables takes the alert over instead.

- Cause: `go_on_with` (alerts/restore.rs) takes an equal fingerprint to mean "it had outlasted the backup". It lifts the hold and keeps the backup's entry, which isn't `is_lost`. `Outbox::fire` likewise replaces a lost entry, with `is_lost: false` and no hold.
- Fix: keep a lost entry, and its words, until what replaces it would have been released from its own hold.

## 2. half-resync-pages-expected-fault.py

**F5, F11, F15. 0.7.0 has it too.** One restore with resyncs spread over more than `--after`. A prefix that is newer than the backup has an expected null route. After all resyncs it pages as critical, and stays (seen for 35 s). In other orders it pages briefly.

- Cause: the early resyncs open a held phantom ("no route" at a stale switch). `further_shares` hands that outage on to the null route, and the hold is released. `less_lost_expects` filters only new samples, so the lost log's acceptance isn't applied.

## 3. second-restore-pages-expected-fault.py

**F5, F11 ("The disks also say what was expected since the backup"). New: 0.7.0 is right.** Monday's backup is restored and resynced by mistake, and then Tuesday's. What was expected on Wednesday pages for good.
It also shows for a fault that was expected between the restores, and for any backup of an abandoned branch. It doesn't with no resyncs between them.

- Cause: `add_inherited` (pages/losses.rs) takes only `adopt_owed` from a copy with an early `fork`. Wednesday's own copies were deleted when they were handed to the short-lived log.

## 4. am-set-after-restore-never-asked.py

**F6, F11 ("learns what fired ... from each Alertmanager"). 0.7.0 has it too.** The Alertmanager was set since the backup, all disks are lost, and the setting is repeated (step 5).
A mended fault's alert stays there with an end 30 days ahead. A lost prefix is forgotten: `faults` is clean, the plain receiver isn't paged, and nothing will end its old alert.

- Cause: only `handle_generation` sets `must_be_listed`, for the backup's webhooks. `handle_settings` doesn't for a new one.

## 5. going-back-strands-labelled-alert.py

**F6, U1. New, and narrow.** A fault fires in the backup, ends, and fires again after `raise-format`, with the label `cluster`. Going back by the manual leaves that alert with an end 30 days ahead, after the fault is mended.
With `ROLLING=1` the new release restores the backup, and the nodes then go back one at a time. By reading, that strands every labelled alert.

- Cause: 0.7.0 keeps the backup's entry for that fingerprint, and drops `Alert::cluster` from a stored outbox.
- Fix: in a log of format 1, keep a listed `cluster` inside `labels`. For a restore by 0.7.0, the manual can say to run `alerts --off` first (not tried).

## 6. upgrade-makes-outage-a-warning.py

**F5, U1, and faults.md on severity. New: each release alone is right.** A discarding filter cuts a rack off under a waiver on 0.7.0. The waiver ends after the whole upgrade, or during it (`MOVE=logs`), and the outage is a `warning`.

- Cause: `Pages::examine` no longer corrects `is_mild` from the verdict. `list_fragile` (sweep/audits.rs) needs a debt in `fenced` for that, and 0.7.0 made none for a filter.

## 7. upgrade-silences-lost-rack.py

**F6, U1. New: each release alone is right.** A filter cuts a rack off on 0.7.0, and pages. After the whole upgrade the rack is withdrawn everywhere, and the filter removed. The page is resolved and `faults` is **clean**, with the rack lost.
It also shows for a translated address, and whichever switch withdraws first.

- Cause: the same missing debt. `deliveries.rs` calls the withdrawn claim `idle`, since it delivered nothing, and counts on a debt from the step that cut it off.
- Fix for 6 and 7: when a record or a sweep is 0.7.0's, make debts of the critical outages and waived samples that stand.

## 8. short-waiver-makes-outage-a-warning.py

**F13, and faults.md on severity. New: 0.7.0 is right. No upgrade and no failure.** A rack that a filter cuts off pages as critical. Just its prefix is waived for a while. When that ends, the same outage is a `warning`.

- Cause: the waiver retires the debt although the rack is still routed, and `fenced` (sweep/shard.rs:98) leaves retired debts out.

## What held

- `generators/load.py`: timed sources, four gated deployers and a watch, through rolling upgrades in random orders, the raise, changes of members, kills, pauses, partitions, power cuts (powerfs) and `max_mib = 1`.
  Eight runs had no phantom, missed loop, false page or wrong table. In the five whose deployers installed, no true loop came about. The load was light: 900 to 2,400 positions a run.
- `generators/fuzz.py`: with no restore, no alert flapped or stuck through upgrades, going back, failovers, changes of members, power cuts or retention.
- The controls of the earlier page scripts, with mixed roles, or an upgrade or a downgrade in mid-scene (`generators/upgrade-after-5s` stands in for the binary): about 450 runs showed only 6 and 7. 13 couldn't set their scene.
- A real Prometheus with the shipped rules (`for` shortened): dead, paused and cut-off verifiers, dead and cut-off gateways, a cut-off leader, a dead or unreachable Alertmanager, one or all disks full.

## Leads

- With two of three disks full nothing is acknowledged, but `hopcheck_cluster_ready` stays 1, so `HopcheckCannotJudge` is silent. `HopcheckDiskTrouble` does fire. Seen once.
- A rack that is withdrawn everywhere with no `expect` behind an expected discarding filter stays silent once that is lifted. 0.7.0 pages (`X=expfilterlost,nn carry.py`). It is like the known `rack-lost-behind-maintenance-acl`.
- In 8's control the page comes back as "has lost a destination", though the filter is the cause.
- Once, after a failover amid resyncs, a phantom "border has no route" was posted before border's resync (`fuzz.py BINARY 13 rd 45`).
- After a restore one outage can have two alerts (`dsl.py BINARY "s:1:miss b:0 s:1:ok s:3:miss R:0 y:leaf2 y"`).
- Not tried: drills, old agents and proxies, TLS, five log nodes, and going back under timed load.

The generators need `scene.py` and `rig.py` beside them, and their power cuts need `bugs/power/power.py`.
