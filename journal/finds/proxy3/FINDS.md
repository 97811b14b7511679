# Finds in b3's changes to crates/proxy and crates/feeds (proxy3)

The scripts run the unchanged build as separate processes, in a network namespace of their own. They need root and a Python with `./python[dev]`.
`scene.py` and `rig.py` are connect1's. The proxy's switches are mocks. Paths are under crates/proxy/src. No fix has been run.
Each script showed its bug in every run on b3 (at least two, counting its modes), and each control passed once. 62fe8025 was run once for each.

## 1. One batch deletes both entries of a prefix, and neither is gated (class 2; P1, P3, P9). CAUSED BY the fix of proxy 13
`batch-deletes-twin-routes-ungated.py`. No fault is needed. 62fe8025 refuses both.

Two tables of routes have the same entry, and a `CONTINUE_ON_ERROR` batch deletes both. **`enforce` installs a real loop, the record keeps the deleted route, and the switch is trusted.**
By reading, the periodic reading never mends it, since that compares the switch only with the mirror.
- **Cause.** switch/batch.rs, `independent_run`, takes `WriteSort::Route` writes with different keys to be independent. Since the fix, a route depends on all entries for its prefix (`entries_for`). Each deletion is previewed with its twin still there, and has no ops. `install` throws away the ops of `mirror.apply`.
- **Fix.** End the run when `Mirror::route_of(key)` repeats. As a guard, have `install` call `lose_track()` if `apply` gives other ops than those that were gated.
- **Elsewhere, by reading.** A batch that inserts two differing entries for a prefix (the record is firm, the mirror unmodelled).
- **Also shown:** `batch-moves-route-between-tables.py`. One batch moves a prefix to the other table, make before break. The record loses the route, and the gate passes a real loop. 62fe8025 has this scene too.

## 2. A failed write's `hopcheck-expect` silences another write's outage (class 2; F5, P6). CAUSED BY the fix of connect1 10
`failed-writes-expect-silences-loss.py` (also with `MODE=long`, which 62fe8025 can run).

In an outage of the log, the switch refuses a write that has an `expect`. A later write with none loses the rack. The resync is `expected`, and nothing pages.
- **Cause.** switch/observe.rs, `report`, calls `keep_expected` even when `writes` is `Some([])`, which says that nothing was done.
- **Fix.** Keep it only if the write did or may have done something. By reading, that leaves: retired, restored, and then lost by mistake in one outage. For that, drop a kept `expect` once a later write alters the same keys.

## 3. Two states of one gNMI route with one timestamp become no change (class 2; P12, T3). CAUSED BY the fix of proxy 8 and 9
`gnmi-equal-timestamps-hide-loop.py`. It takes a switch with coarse timestamps (here whole seconds). 62fe8025 says `unsafe`.

A loop of 400 ms gets no verdict, late finding or `unchecked` line. Both notifications came in order and within `gnmi_delay_ms` of their timestamp.
- **Cause.** collector.rs, `Told::next_change`, merges all notifications with an equal timestamp, even if one overwrites another's leaf.
- **Fix.** End the change before a notification that writes or deletes a leaf which this change has already written.

## 4. A null route still moves other routes' changes to a later time (class 2; P12, T2, T3). Proxy 8 isn't wholly mended; 62fe8025 has it too
`gnmi-null-route-still-redates.py` (a phantom loop, confirmed by a late finding).

A null route and another route change at one timestamp. Any unrelated new next hop or group within `gnmi_delay_ms` gives both its own timestamp.
- **Cause.** aft/mod.rs, `may_be_completed_by`, accepts every new group or next hop, whether or not a waiting route refers to it. A null route counts as waiting. `next_change` takes the last timestamp.
- **Fix.** Accept only the keys that a waiting route lacks, and first report, under their own time, the routes that are whole.

## 5. An older notification overwrites the first reading (class 2; P12, B7). Proxy 9 isn't wholly mended; 62fe8025 has it too
`gnmi-older-notification-beats-snapshot.py`. The two notifications of proxy 9, 20 ms apart, fall on either side of `sync_response`.

The record keeps the older route, and the gate gives a firm loop that isn't there. The proxy now resubscribes whenever a switch is out of order, so it meets this window more often.
- **Cause.** collector.rs, `Told::handle`, applies the first reading in the order of arrival, and doesn't tell `Held` of its timestamps, so `due` is `None`.
- **Fix.** Put the first reading through `Held` too, or keep a timestamp for each entry and drop older writes.

## 6. A committed pipeline counts as staged for good (class 3; P7). CAUSED BY the fix of proxy 18
`staged-sticks-after-commit.py`. `COMMIT` passes through the proxy while the log is down, and the proxy restarts before the log is back.

The new proxy never reads the switch, which stays wholly unmodelled. By reading, no restart of the proxy or the switch ends it, only another pipeline. The rule says "can't read the switch (Unavailable)".
By reading, so does a restore to a backup from between the two calls, and a switch that reboots and forgets the saved pipeline. `enforce` would then refuse every write, and `COMMIT` too (`prepare` fails).
- **Cause.** switch/follow.rs, `recall_staging`, trusts the record's `staged` rule, and `read_again` writes it anew.
- **Fix.** P4Runtime can't tell, so give operators a documented way to end it (such as a vouch), and name that in the rule's `why` and the warning. Let `COMMIT` through in `enforce`.

## 7. The default action of a table mapped as `unmodelled` is ignored (class 2; P9, P3). Beside proxy 11; 62fe8025 has it too
`unmodelled-tables-default-is-lost.py` (also `MODE=const`, and `MODE=written`: the doubt is there until the next reading).

The table drops everything, the record has no doubt, and the gate sends traffic into it as `safe`. Leaving the table out of the mapping gives `unknown`.
- **Cause.** pipeline.rs, `Table::decides_paths`, lacks `Unmodelled`, so neither `with_open_defaults` nor `fixed_defaults` has it. **Fix.** Add it.

## 8. A pipeline that is saved in an outage is read as live by the next proxy (class 2; P7, P8). Proxy 18 isn't wholly mended; 62fe8025 has it too
`save-in-outage-is-read-as-live.py`. Find 6's scene, with `VERIFY_AND_SAVE`. The record is empty and trusted, and a dry run gives a firm, false black hole.
- **Cause.** `observe_pipeline` forwards the call before the record has `staged`, and nothing else remembers it.
- **Fix.** `observe` mustn't wait for the cluster, so keep the flag in a small file, written before the call is forwarded. That mends find 6's scene too.

## 9. A border whose uplink only takes traffic in becomes transit, and its outage is `safe` (class 2; A1, A4, A5). CAUSED BY the fix of imports 1
`imports/inbound-only-uplink-makes-transit.py`. Real routers and packets. 62fe8025 reports the black hole.

The uplink is up and has a carrier, with only a link-local address and no route by it. The border loses a rack's route, real packets from outside are lost, and `check` says `safe`.
docs/import.md now states the rule for such ports, so this is a cost of the fix's design.
- **Cause.** crates/feeds/src/local.rs, `used_ports`, counts only what can be routed out of a port.
- **Fix.** Count a port as used if it has a carrier in any dump (imports 1's port was shut), or at least if it has a neighbour's entry.

## 10. The gate refuses `import`'s own change when a spare port goes down (class 5; A3, G8). CAUSED BY the fix of imports 1
`imports/spare-port-change-is-refused.py`. 62fe8025 says `safe`.

`check` says `safe`, but `submit --if-safe` refuses the spine's whole change, routes included: `"spine1" has no port "p3"`.
- **Cause.** crates/feeds/src/import.rs, `build_network`, leaves the port out, while lower/mod.rs still puts it in `tables.down`.
- **Fix.** Leave the same ports out of `tables.down` in an import.

## What held
- **`enforce` with flapping gNMI ports** (soaks/soak.py): two racing controllers, 24 kills and pauses of logs, verifiers and a gateway, about 24,000 accepted updates. No loop and no `UNAVAILABLE`, and the record's routes and ports were right after each round.
- **An `observe` proxy that starts in an outage of 40 s** of the log, the verifiers, the gateways or all: writes pass and are recorded later. An `enforce` proxy restarts with `--own-rules-only`. Interfaces that are no ports may have odd names.
- A resync in two parts (80,000 routes with long port names), with a safe and an unsafe write after it. One alert fired there, "b has no route", which I didn't examine; b did lack those routes.
- A constant default's arguments. Find 1's batch as `ROLLBACK_ON_ERROR`. A real loop in find 4's scene got an `unchecked` line.
- **`import`, `audit` and `check` on both builds** for shared/imports and shared/real (not sonic, sai or stanford). The printed output differed only by one note, and for cumulus-clos (below).

## Leads
- cumulus-clos: the audit no longer lists "internet has no route" for traffic from exit01. I didn't find out whether that is right, or find 9 on real dumps.
- crates/feeds/src/linux/nft/output.rs is in the diff, but no `mod output` names it. So imports 7 still shows, as MENDED.md implies. soaks/output-hook.py has variants for its fix (it stops at its `DROP` case, a fault of the script).
- By reading, a route table's constant default that isn't mapped to `discard` (`nop`, a punt, or `drop = "deny"`) now makes the whole switch unmodelled, so `enforce` stops at the upgrade.
- By reading, an action profile group's weights and `watch_port` are in no digest, so a change of only those skips the gate.
- By reading, a sender that changes a gNMI switch's record every 30 s or sooner keeps `may_yet_be_installed` true.
- Read but not tried with new scenes: hung controllers, the probe, restores, VRF lookups, and the feeds' changes for SONiC, Open vSwitch, LANs, legacy dumps and backups' premises.
