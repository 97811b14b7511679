# The operator's tools, at 62fe8025 (operator1)

Run each as `python3 SCRIPT PATH/TO/hopcheck [--control]`. They share `rig.py` and `restores.py`. In a last pass, each of the 16 scripts showed in 2 of 2 runs, and its control exited with 0. The fixes come from reading, and none has been run.

Finds 1, 2, 5 and 6 lack one rule, so give them one owner: **a copy of the pages counts only for what its log did after it parted from this one, and never over what this log has learnt since.**

## 1. drill-faults-page-after-take-over.py, drill-silences-real-outage.py

**U5, F5, F11. Class 2.** Plain use, no fault. A standby site holds a drill, and later takes over by the manual's steps (one `data_dir` moved away, `--take-over`).
- A practice outage of a prefix that the real network never had pages the real webhook as `critical`, and goes on after all resyncs. It blames "leaf1 #3 at position 7", which is the drill's.
- An `expect` that was tried in the drill silences the same fault when it really happens, unexpected. `faults` lists it, with no page and no `expected`.

- Cause: `keep_copies` in node/src/log_node/alerts/lost.rs writes `pages-N` in a drill too. `hand_over` gives the leader every file of another generation, and `Pages::handle_lost` (faults/src/pages/losses.rs) takes each for the lost continuation of this very log.
  `Debts::adopt` then takes its `owed` and `accepted`.
- Fix: write no copies in a drill, and put the lineage (`founded_us`, ancestry, drill mark) in each. Adopt only a copy of the real log. Pass over and remove the others.
- Traps: a drill's nodes may hold real copies from before the drill, which must stay. Files that drills of 0.7.0 have left say nothing of themselves.
- Also, by reading: `revoked.json` in a drill's data folders revokes the real credentials after a take-over. A log that was founded by accident on empty disks hands over its copies likewise.

## 2. old-disk-silences-page-after-restore.py, returning-disk-pages-retired-prefix.py

**F5, F6, F11, R2. Class 2.** A log node has been down since before the backup. The other two disks are lost, the backup is restored, and that node starts again.
An unexpected null route that pages in the backup, and still stands after all resyncs, has its page **resolved**, and doesn't page again. The same null route had been expected once, before that node went down.
In the second script no disk is lost: one node is down, the log is recovered, and the node returns seconds later. A prefix that the *kept* log had retired by a waiver pages again, as critical. K32 excuses only a lost log's retirements, or a day's delay.

- Cause: `Debts::adopt` in faults/src/sweep/debts.rs holds `lost.swept_ms` against `adopted_ms` only, which is 0 in a first restore. So a copy that is *older than the backup* counts as its future:
  its `accepted` is taken, and the backup's own becomes `outdated`. `adopt_owed` takes its `owed` with no comparison at all.
- Fix: note how far the restored record itself had been swept (generation and position, not a wall clock), and pass over a copy that isn't later. Of several copies of one log, use only the latest, in whatever order they come.
- Traps: sweeps after the restore move `swept_ms` on, so keep the backup's value apart, in `SinceRestore`.
- Also, by reading: the same makes the backup's expected faults page. `Outbox::handle_lost` fires such a copy's long-resolved alerts again until the resyncs are over.

## 3. refused-edit-leaves-switch-trusted.py

**S1, O13, S5, G15. Class 2.** Rule D, by a way in that no earlier find names. A plain (not gated) `edit` file may have reports. If it is refused, none of their switches is blind, and the gate records a change that really loops.
It shows for a gap in `seq` (the default), a used `seq` (`HOW=used`) and a typo in the edit (`HOW=malformed`). The same report in `submit --atomic` makes its switch blind.

- Cause: `Gate::read_edit` in gate/src/edit.rs, and the gate's refusals of an edit's `seq`s, only answer the asker. Nothing calls `BlindSpots::handle_refused` for an `EditFile` whose `mode` is `None`.
- Fix: when such a file is refused for any reason (no base too), treat each change line as a refused report, as for an atomic step, and answer once that is committed.
- Traps: lines may name a switch that the same file would have added (`handle_refused_unadded`). A recorded file that is run again is refused ("port is already in use"), and its changes are then repeats, which must make nothing blind.

## 4. half-resynced-restore-pages-phantom.py, alerts-set-after-restore-page-backups-fault.py

**F11, B7, B13. Class 2.** Any restore whose resyncs are spread over more than `--after`. One switch has resynced, and its neighbour still has the backup's tables. A loop between the two, which never existed, pages as `critical`.
Every prefix that moved since the backup can do it. time 2 is the like for stale switches, and takes `restore.rs` for the cure, but that has this hole.

- Cause: `Outbox::hold_for` in faults/src/alerts/restore.rs holds a new alert only if `alert.position <= kept_through`. This one was opened by the resync, so it isn't held, though its witness passes a `Restored` switch.
- Fix: while `resync` is set, hold every new fault alert, and let `release_held` free those whose switches have resynced.
- Traps: a fault among resynced switches must page on time. One witness through a blind switch doesn't show that all pass one.
- The second script: if the backup has alerts off, `Outbox::handle_settings` clears `resync`. Repeating the setting then pages a long-mended fault of the backup before any resync. Hold by the `Restored` blind spots themselves, and both are mended.

## 5. last-resync-revives-old-expect.py, last-resync-drops-new-expect.py, expected-since-backup-pages.py

**F5, F6, F11, F15. Class 2.** A restore, or a recovery that loses nothing, and one switch anywhere that resyncs later than the rest, as one that is down for days does.
- An expected fault ends after the recovery, comes back by mistake, and pages. The last switch's resync **resolves that page**, and the fault stands unpaged.
- A fault that is expected anew after the restore pages at the last resync, if the backup had the same one.
- A fault that was expected since the backup pages from its own switch's resync, though the peers' copies have it as accepted. It showed with no slow switch too, in 1 of 2 runs, and then outlasted all resyncs.

- Cause: `Inherited::add_all` in faults/src/pages/losses.rs calls `Debts::adopt` twice: when the copy comes, and when *all* switches have resynced. The second call adds the copy's `accepted` again, and subtracts `outdated`, whatever has happened between.
  It also overwrites `suspended` and clears `lapsed`. The first call is too early: by reading, a sweep drops an acceptance whose fault isn't in the backup's tables, and the resync's `unsafe` verdict then counts as an unexpected opening.
- Fix: settle each inherited acceptance once, when the switches of *its* fault have resynced. Until then keep it aside, and take a first resync's findings under it as expected. Note in `SinceRestore` the headers whose acceptance a later step has decided, as `withdrawals` does for debts, and let neither `accepted` nor `outdated` touch those.
- Traps: a resync that widens the expected fault must still page. The verdict's own sample (`Reading::take`) needs the same excuse.

## 6. second-restore-silences-lost-rack.py, recovery-after-restore-silences-page.py

**F5, F6, F11. Class 2.** Two new logs in a row.
- Monday's backup is restored by mistake, and then Tuesday's, in which a rack is lost everywhere and pages. After all resyncs the page is resolved and `faults` is **clean**, with the rack still lost. The assumptions say that it pages if the backup shows it.
- A restore is followed by a recovery before the resyncs. The backup's `expect`, which the lost log had ended, is back for good. The real fault's page is resolved, and `faults` calls it `expected`.

- Cause: `Debts::adopt_owed` and `adopt` in faults/src/sweep/debts.rs rank records by `swept_ms`, which is when a sweep ran, and not how new its tables were. The short-lived log swept old tables a moment ago, so it outranks the real one:
  `owed.retain(.. since.unix_ms > lost.swept_ms)` drops Tuesday's debts, and its `accepted` is taken without its `outdated`.
- Fix: drop a debt only if the copy's log had the step that made it (`Ancestry::fork`). Take a copy's `accepted` less its `outdated`. After a recovery, pass over a copy that the kept log's own record has reached.
- Traps: the short-lived log's own new debts, and what it had inherited, must still be taken.

## 7. intents-refused-after-failed-load.py

**I6, and docs/formats.md, "The base". Class 5.** After a failed load, `intents FILE` fails with "a base is being loaded" until a load succeeds.
- Cause: `declare` in node/src/log_node/inquiries.rs reads the tables to see whether they are empty, which gives `Error::Loading`. `abort_load` leaves the base as `Loading`.
- Fix: while the base is loading, log `BaseIntents` without that reading. Mind that it seals a segment in mid-load.

## 8. vouch-ends-retirement.py

**S10. Class 5.** A `vouch` or `unvouch` that names a retired switch ends its retirement, with no word. By reading, one with no agent is then blind and pages, and `retire` cuts a vouch short likewise.
- Cause: `Enrolment::trust` in order/src/roster.rs is one slot for both, which `Leader::set_trust` overwrites.
- Fix: keep the two apart (a stored format), or leave a retired switch alone in `vouch` and `unvouch`.

## 9. restore-forgets-loss-in-new-vrf.py

**F6, F11. Class 2.** A rack is lost everywhere in a VRF that was added since the backup, and pages. After a restore the manual's steps are followed in their order: resyncs (of what the restored network has), and then the lost edit.
The page is resolved for good and `faults` is clean, though two disks showed the loss. With the edit first, it goes on.

- Cause: `Debts::adopt_owed` and `Loss::add_to` drop the parts whose VRF the restored network lacks. `Pages::handle_swept` then drains `inherited` at the first sweep after the resyncs.
- Fix: keep such parts by their VRF's name until an edit adds it.
- Traps: bound them, and let a waiver end them. They aren't due before the switches have sent that VRF's tables. By reading, `accepted` for a lost VRF, switch or intent is dropped likewise, and pages once step 5 is done.

## 10. attempt-shared-between-kinds.py

**D2, G12, I6. Class 1 by its effect, but it takes a client that reuses one `attempt` for calls of different kinds, where the API asks for random ones.** It was a lead of record/FINDS.md.
After an edit, `PUT /v1/intents` under the same number answers 200 and sets nothing. `POST /v1/undo` answers with the edit's `safe` verdict and records nothing.

- Cause: `Leader::declare` and `begin_edit` in cluster/src/leader/edits.rs look up the bare number in `Memory::recorded`, though `Order` says that kinds may share one.
- Fix: key it by kind, as `Order::key` does, or refuse a call whose number another kind has used.
- Traps: numbers that 0.7.0 stored are bare. `BaseState::is_spent` shares them with loads' ids.

## What held

- **Power cuts under load** (`generators/power-recorder`: the recorder on powerfs, with syncs slowed before each cut). 52 cuts of the leader, of all log nodes or of all nodes, in three runs of 90 s with 20,473 positions:
  all-timed sources, mixed clients with TLS and retiring verifiers, and deploys on five log nodes. Its checker found no broken promise.
- **Random edits, intents, waivers, vouches and undos with firing alerts** (`generators/fuzz.py`). Through 32 faults (power cuts, empty disks, lost verifiers), tables, history, blind spots, trust and alerts stayed the same, and no alert flapped. Once a `beyond_audit` fault named another root cause afterwards.
- The same through 33 restores and 27 recoveries, some with retention at work (`fuzz2.py`): no panic, the right tables, and every switch blind. In both, 1,468 verdicts equalled `check --from-scratch`, and audits equalled those of an export.
- A late report across an edit, new intents, a vouch, a retirement or a waiver got its late finding, also after a failover or rebuilt verifiers. After a restart of all it got `unchecked` (K16).
- Revoking and renewing the leader's, a verifier's and a gateway's credential. Rolling changes of `shards`, `replicas`, `[time]` and `[retention]`. `status` never called the cluster whole after a node had exited.

## Leads

- `generators/dsl.py BINARY SEED-or-STRING` plays random mixes of faults, backups, restores and resyncs against a model. It showed find 5 and half of 6. Use it on the fixes. Its failures after `X` or `W` since the backup are K32.
- Seen once: until the last resync, a waiver doesn't silence an alert that fired since the backup. F11 and F13 disagree there.
- Seen often: at the last resync, a prefix that is still lost gets a `resolved` for one alert while another for it fires.
- By reading: a waiver that was withdrawn since the backup is in force again after a restore, and `log lost` doesn't list that.
- Not tried: upgrades (no other release was at hand), changes of members, `up`, restores with agents or the proxy, pending installs through a restore, and power/FINDS.md's leads on disks and `log recover`.
