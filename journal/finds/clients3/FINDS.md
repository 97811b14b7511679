# Finds of clients3, on b3

Each showed at least twice, and passes with `--control`. Flags for variants are in each script's first lines. All need root; 4 needs the client on PYTHONPATH. Causes and fixes come from reading.

## 1. mended-fault-stays-listed-and-pages.py (class 2, regression; F1, F6, B4)
A rack is lost and pages. An unrelated port change is gated and clear, and never confirmed. The switch then *reports* the rack's route. `audit` is clean, but 45 s later the page still fires, and `faults` exits with 1 and lists the black hole with a false witness (`c` seq 3, `no_route`, where seq 3 is the repair).
Cause: `Outage::awaits_an_install` (faults/src/pages/following.rs) takes any watched pending or overdue change whose footprint touches the outage for its repair, and a port's footprint is everything. The outage that is kept is then listed as `beyond_audit`, with the present `seq`s.
Fix: keep it only if the fault stands on the cut less the uninstalled changes. Never list such an outage as standing in the record.

## 2. typo-costs-a-second-a-step.py (class 3, regression; O8)
One typo in the first of 300 steps of reports: each later step of that switch waits its own second, in series (the command: 10 steps in 9.1 s; HTTP: no answer in 20 s; the last release answers in under 4). Other switches' reports further down are meanwhile neither recorded nor blind, and the gate records a real loop.
Cause: `EARLY_US` in leader/reported_steps.rs, with the one-by-one loops of gateway/src/steps.rs `verdicts` and submit/steps.rs.
Fix: refuse at once if the awaited `seq` has been refused (and isn't itself only early), or send steps of reports without waiting for each other.

## 3. overtaking-report-hides-loop.py (class 2, old; the new fix misses these; T3, T4, docs/agent.md:81)
A report overtakes a pending change on an agent's switch, and makes a loop for 3 s. There is no `unchecked` and no finding if:
- (default) the report arrives after the install is confirmed. `handle_timed` (gate/src/installs/overtaking.rs) looks only at what is pending at arrival;
- `--pause`: the agent is stalled until after the install. `handle_progress` takes `seq <= installed` for "in time", whenever it was installed;
- `--failover`, with the agent stalled for that moment: `open` is only in memory;
- `--many`: 16 later overlapping changes are pending on a switch with no agent. `MOST_LOOKED_AT` fails open;
- `--step`: the timed report has a `step`.
Fix: keep each confirmed change's install time (or a bound) for the rewind window, and compare times. Rebuild `open` on a new leader. Past the limit, say unchecked. Track every overlapping change, not the first.

## 4. python-inverse-confirms-anothers-change.py (class 2; a variant of clients' deploy-undoes-anothers-change-after-restore)
- (default, old) `confirm` of an inverse from before a restore confirms another's uninstalled change, and the change behind that is told `clear` into a loop.
- `--undo` (old): `undo(switch, deploy(...).seq)` after a restore takes back another's change.
- `--stale` (class 5, regression): a change deployed in the *new* log can't be undone ("the log has been restored"), if that client had submitted the same `seq` in the old one.
Cause: `_client.py` calls `Logs.note` only in `_submit`, and only `if own and not log`. So `deploy`'s changes and `_undo`'s inverses are never noted. Fix: note both.

## 5. retried-repair-resolves-page.py (class 2; the last release resolves even at the first try; F6, docs/faults.md:65)
A repair is gated, clear, undone, and at once gated and waited for again. The page resolves though nothing was installed.
Cause: `mended_at` (following.rs) stays at the first try if no sweep falls between the undo and the retry, so the retry is outside `opened..=mended_at`.
Fix: move `mended_at` up whenever a retraction lies between it and the sweep. The fix for 1 covers this too.

## 6. failover-pages-uninstalled-prefix.py (class 2, old; a variant of connect1 4)
The leader dies just after a failed install is undone. A prefix that no switch ever had pages as lost.
Cause: `InstallTable::retractions` is durable only once Pages is next stored, and the new leader doesn't get it back. Fix: log a retraction ahead of its step, as `write_rollback` does.

## 7. undone-retirement-hides-real-loss.py (class 2 by its effect, old; F5 at most, since each verdict is right on its cut)
A rack's withdrawal is gated with an `expect`. Its port is reported down, and the withdrawal is undone uninstalled. The rack is really lost, but all verdicts are safe and nothing pages in 30 s.
Cause: the `expect` of a retracted change still retires the prefix (faults/src/sweep/owing.rs). Fix: a retraction owes again what its change's `expect` excused.

## 8. deadline-never-finishes-steps.py (class 3, regression; O9)
A gated file of 1,000 steps with `--key` and `--deadline-ms 200` stays at about 55 steps (85 on idle cores) through 30 resends. Reports over HTTP (`--reports`) reach a few hundred of 3,000, and the switch of those that were read and dropped isn't blind. The last release finishes in one run.
Cause: gateway/src/steps.rs `verdicts` has one deadline for the file, and spends it on looking up recorded steps one by one.
Fix: look repeats up together, or always take one new step. Send reports whatever the deadline.

## 9. round-robin-balancer-hangs-clients.py (class 3, old, and now worse; U3)
Two gateways behind haproxy's round robin with NO health check (docs/deployment.md asks for one, and `--check` passes, so this is outside the documented set-up), and one cut off from the log. `submit` hung 3 times of 3 (20 to 35 s), and `watch` is silent. In the last release every other `submit` gets through. If the other gateway is cut off (`--first`), b3 passes. With `--pause`, `submit` hangs in both releases.
Cause: `Monitor::connect` and `find_better` (client/src/gateways/monitor.rs) dial two connections at once and need both to be good, and round robin gives one of each. Fix: keep the good one, and redial only the other.

## 10. undone-resync-blocks-later-undos.py (class 5, regression; G12)
Once a gated resync is undone, the changes gated behind it can't be: "a report of leaf1 was refused or is held", though none was. It takes a resync.
Cause: `handle_placed` (gate/src/blind.rs) makes the switch blind by `Owed::opaque`, which `undo` takes for a missing report. Fix: a cause of its own, as `is_restored` is.

## What held
Witnesses of gated and dry-run step files (command and HTTP); later steps stay unsent after a turned-down, mixed, replaced or undone one; resent steps of reports; an undone resync is blind after a failover; old and new timed resyncs after a restore, with the leader's clock an hour off; a real loss behind a retracted move pages, after a failover too; a page that was wrongly resolved fires again at the next undo; a balancer with a /readyz check.

## Leads (not run)
- No recorded soak under load, and nothing with TLS, oversize files or stalled uploads.
- `deploy` confirms a `not_pending` change's inverse uninstalled, even if it `follows_a_rollback`.
- A late copy of a pre-restore resync may pay the opaque debt of an undone gated resync.
- `InstallTable::set_back` never denies a rollback: is one clear into an unjudged state?
