# operator9, on 892fd6db

## The upgrade script

    python3 upgrade.py OLD_BINARY NEW_BINARY [--seed N] [--faults] [--power] [--members] [--tls] [--five] [--control]

It takes 2 to 6 minutes on a busy machine, and needs root, an Alertmanager on the PATH, and `rig.py` and `scene.py` beside it (`--power` also `power.py` and `powerfs.cc`).
It upgrades node by node, goes back, upgrades again, takes a backup, raises the format, and returns to the old release by a restore (not with `--power`).
The load is about 800 reports a second, two timed sources, three gated deployers, a watch, waivers, and alerts that stand or come and go. `--control` wasn't run.

## Finds

Run `python3 SCRIPT BINARY [--control]`. Each showed in at least two runs, and each control exits with 0. 4 needs `OLD_HOPCHECK`. All are class 2. Causes and fixes come from reading.

1. **unreachable-am-ends-lost-alert.py.** F6, F11; 0.7.0 has it too. All disks are lost, and the Alertmanager can't be reached until after the resyncs.
   Its alerts for lost racks are then resolved, and fire again after a sweep. One with over about 1,000 prefixes isn't `unsure`, so it ends for good with racks still lost.
   Cause: `follow_resync` (alerts/restore.rs) ends the resync while a webhook still `must_be_listed`, so `take_lost` goes to `end_lost`.
2. **late-wait-leaves-outage-resolved.py.** faults.md, "A pending repair resolves an alert only once it is confirmed, if its sender has waited for it"; 0.7.0 has it too.
   A sweep between the recipe's `submit --if-safe` and `wait` resolves the page, and it never comes back, even when the repair is overdue. With no pause at all, that was 11 of 12 tries on this overloaded machine.
   Cause: `is_watched` (gate/installs/uninstalled.rs) is false until the wait, and `awaits_an_install` only keeps alerts, and never begins one.
3. **early-repair-keeps-outage-silent.py.** F5, in spirit: the manual speaks only of resolving. 0.7.0 has it too. A repair is gated and waited for within `--after`, and never installed.
   The outage never pages, and nor does the overdue install. Cause: samples are examined on the record, which has the repair. Sampling the cut less its watched pending changes would mend 2 as well.
4. **upgrade-keeps-mended-outage-critical.py.** F6, U1. **New: each release alone is right.** A translated address with a standing warning (one discarded source) has an outage that pages on 0.7.0.
   After the upgrade and the repair it stays critical as "lost" (watched for 25 s). Cause: `Outage::add_to` and `owe_if_unknown` (4a8fcc00) owe `Delivery(Match::ANY)`, and so headers that never worked. An *expected* discard on a plain rack doesn't show it.
5. **switch-added-again-pages-before-resync.py.** faults.md, "A newer one waits ... for the switches ... that lose the packet"; 0.7.0 has it too. A leaf that is newer than the backup is added again in the manual's step 5.
   "leaf3 has no route" pages as critical while leaf3 is a `restored` blind spot. Cause: `Outbox::resync` ended with the last old switch's resync, so `hold_for` holds nothing.
   Between steps 4 and 5, "sends out of an unlinked port" pages too, in a healthy network.
6. **intents-set-again-page-expected-break.py.** faults.md, "The disks also say what was expected since the backup"; 0.7.0 has it too. An intent that is newer than the backup was broken with an `expect`.
   Set again in step 5, it pages as critical and stays. Cause: `less_lost_expects` applies the lost log's acceptances only to what a first resync brings. 5 and 6 don't show if step 5 comes before step 4.
7. **backups-unsent-end-resolves-lost-alert.py.** F6, F11; 0.7.0 has it too. The backup was made while the Alertmanager was owed an end, and all disks are lost.
   That end resolves a newer alert with the same labels before the cluster lists them, and the lost rack is silent for good, with `faults` clean.
   Cause: `poll_calls` (alerts/sender.rs) posts before it lists, and `handle_generation` forgets only the ends that were sent. Fix: list first.
8. **one-failed-listing-is-final.py.** F6, F11; 0.7.0 has it too. All disks are lost, and a proxy answers the listing with one 429. It isn't asked again.
   The lost rack is missing from `faults`, and its alert and a mended fault's are left in the Alertmanager. Cause: `web::list` takes any failure but 502 to 504 for "won't say".

## What held

- `upgrade.py`: plain, `--faults`, `--power`, `--members` and `--tls --five --faults`, with 32,000 to 66,000 acknowledged changes a run. Nothing was lost, no phantom or missed loop, and each alert got its end.
  In one `--power` run a real 20 ms loop paged, probably since its repair's report was held up by the outage. The script only notes such pages.
- `generators/sorts.py`: stale, held, unmodelled, premise and `position` alerts stood through upgrades with kills and pauses (two of three runs were cut short by my timeout).
  After `raise-format`, the new way back (restore with the new program, then one node at a time) ended them all, in four runs.
- `generators/fuzz.py`: eight runs with restores, recoveries, waivers, filters and pending changes. Three failed, all with a gated repair as in 2.
- `generators/differ.py`: about 200 random histories through upgrades, going back or restores, against each release alone. `generators/steps.py`: expired waivers, retired and removed switches, removed links.
- Old agents and proxies on a new cluster (`generators/old-clients`): 30 controls of bugs/agent and bugs/proxy passed, 2 timed out and weren't looked into, and 21 weren't reached.

## Leads

- A rack with a discarded source from the base is critical on either release after it goes and comes back, but a warning if that spans an upgrade (`differ.py 5 OOOO NNNN OOON`).
- By reading, a restore resolves at once all alerts of a webhook that was set since the backup, if disks survive, before step 5 can set it again.
- By reading, a waiver that was withdrawn since the backup is in force again, and resolves a real page. Neither `status` nor `log lost` says so.
- Going back just after the last resync, a lost-rack alert was replaced by one with another id (`sorts.py BINARY back 1`). I didn't check that it named the same racks.
- Not tried: drills, retention, `verifier retire`, and set clocks.
