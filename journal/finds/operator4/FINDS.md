# operator4, on 7c3bbb71

Run `python3 SCRIPT BINARY [--control]`. Finds 2 to 5 need `OLD_HOPCHECK` (0.7.0). All are class 2. Every control exits with 0.

## 1. failover-forgets-install-past-retention.py

**K1, B9. 3 of 3**, once with the default rewind window (`REWIND_S=60`). With the history at `max_mib`, a slow install's step is dropped while it is pending.
After a clean restart of the leader it never becomes overdue, and a change that loops without it is `clear`. The change must be pending for longer than the history reaches back.
0.7.0 shows it too, but has no overdue changes at all.

- Cause: `write_facts` in gate/src/installs/stored.rs stores switch, `seq` and footprint only once a change is overdue. `InheritedInstalls::rebuild` needs the step of any other, and without it only sets `Untracked`, for 30 s.
- Fix: have retention keep the oldest step that is pending in time, or store those three for every change that needs evidence.

## 2. restarted-gateway-records-refused-change.py

**D5, C13, U1. 4 of 4. New: a variant of disks2 2.** Before `raise-format`, a gateway that has just started refuses a line. A paused gateway's copy of it is then recorded. A client that retries hits that moment.

- Cause: `Core::format` begins as `Format::NEWEST` (gateway/src/core/mod.rs), and worker.rs keeps that until a leader's second ping. Lines are forwarded before then, under format 2's ids.
- Fix: forward nothing until `heard_format()` has one, as `must_narrow_undos` does. Or see 3.

## 3. raise-format-records-refused-change.py

**D5, C13, U1. 4 of 4. New.** A line is refused before `raise-format`, and recorded from a copy that arrives after it. disks2 foresaw this, but it isn't among the known issues.

- Cause: `Settings::sending_of` in gateway/src/core/call.rs changes its formula with the format, so stored refusals are no longer found.
- Fix: in a log that began in format 1, look up both ids while the older refusals are retained.

## 4. verifiers-first-keeps-false-safe.py

**B5, V14, G1, U1. 2 of 2.** The verifiers are upgraded first, which the manual allows. The old leader then withholds a followed route from a shard (shards/route-beside-filter-skips-shards.py).
With every node upgraded and the format raised, the gate still records as `safe` what `check` calls `unknown`. 0.7.0 has the root bug; the find is that it outlasts the upgrade.

- Cause: a replica keeps the tables that a 0.7.0 leader fed it, and nothing builds it again.
- Fix: rebuild replicas that follow a switch and were fed by an old leader, at the first new leader or when the format rises.

## 5. old-leader-leaves-stale-never-clear.py

**K1, U1, gate.md (Undo). 2 of 2.** A change waits under a new leader, is cleared by an old one, and is installed. Under the next new leader it is overdue and undone, but its inverse is `not_pending`: "nothing to install".
It is narrow: it takes two changes of leader, within an upgrade. In 0.7.0 no inverse is pending.

- Cause: 0.7.0 doesn't update `gate.install-facts.*`. `rebuild` believes the stale `is_awaited && !was_clear`, so `may_be_installed` says no.
- Fix: don't believe an inherited `was_held_back` if a leader of 0.7.0 may have come between, as in format 1.

## 6. lost-resync-ends-blind-spot-of-backup.py

**G1, "a restore makes every switch blind". 2 of 2. 0.7.0 has it too; the new guard misses this case.** A switch is blind at the backup. After the restore, a copy of a timed resync from the lost span makes it trusted, and the gate passes a real loop.
The known issue names only untimed resyncs. By reading, a backup just after a restore, as the known issues advise, has every switch in that state.

- Cause: `Missing::mend` holds the resync's time against `since_us`, and `BlindSpots::note` (gate/src/blind.rs) keeps the backup's `since_us` for a switch that was already missing something.
- Fix: hold it against the time of the latest restore.

## What held

- Power cuts under load (disks2's soak, with failed syncs, backups and recoveries, at a 4 MiB limit), on three and five nodes: 115,000 acknowledged changes, none lost. `soak-beginnings.py` passed twice.
- The same without failed syncs, with each start on 0.7.0 or the new build at random: 36,823 changes, none lost, and no false word of damage.
- 57 power cuts among pending installs, atomic steps and inverses: exactly the 74 expected changes were overdue.
- `roll.py` from real 0.7.0 (up, back, up, raise), timed with TLS, and gated: 7,905 verdicts agree with `check`. In the timed run, two **old** verifiers weren't whole within 60 s, as disks2 saw.
- Revocations by either release's command, through both directions, a restore of a format 1 backup after the raise, and a reissue.
- A take-over of an old backup under new names with `--give-up`, then `log members` and the raise. Both commands in six mixes of roles (exit statuses only).
- A drill that is killed in its first copy stays off the real log.
- Retention goes on beside a dead, lagging, refused, held, fast or late timed source.
- Full disks: lowering `max_mib` and restarting frees them, timed or not, if the data is older than the rewind window plus 15 s.

## Leads

- If a majority of disks fill with data from within about the rewind window plus 15 s, lowering `max_mib` frees next to nothing, and 45 s of waiting doesn't help. By reading, history ages only as entries are logged. Seen on 64 MiB disks; not compared with 0.7.0.
- In find 1's control, `undo` of the overdue change is refused as not retained, though the manual offers it.
- By reading: `Debts::repaid` and `Pages::retractions` are new fields with no `serde(default)` of their own. Whoever rewrites paging should check them against 0.7.0.
- By reading: gateways and verifiers take the format from any leader's ping, even one of a log that they refuse.
- By reading: 0.7.0 leaves `log/end` alone. If it empties the folder, the next upgrade can take a shorter segment of that number for damage.
- Not tried: old agents and proxies against a new cluster, `verifier retire` and moves of shards under faults, power cuts with timed changes, and `up`.
