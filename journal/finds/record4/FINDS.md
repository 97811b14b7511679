# Finds of the tester `record4`, at 7c3bbb71

Unchanged release build. Scripts need root, and `scene.py` and `rig.py` beside them. Paths are under `crates/`. Causes and fixes are from reading; no fix was run.

## 1. After a failover, a report that overwrites an overdue change sets nobody back

- **Script:** `failover-hides-overwrite-of-overdue-change.py`, and `--silent`, `--late`. **Class 2.** K3, K1, B9. Default settings, one restart of the leader.
  Showed 5 of 5 (2 plain, 1 `--silent`, 2 `--late`). Each variant's control passed once. **0.7.0:** has no overdue state, so the script exits with 2. The code is new.
- **What happens:** A is clear, its controller dies, and it becomes overdue. The leader is restarted. B is gated, and is safe only thanks to A. The switch reports its old route, and A is ended
  (by `confirm` in the script; an agent's progress does it through `confirm_through`, which I didn't run). `wait` calls B `clear`, and B loops. With no restart it says `gate_again`.
  In the plain scene the report's verdict shows the loop. With `--silent`, one more pending change makes **every verdict `safe`**.
  With `--late`, the report comes first, B counts on it, and A's sender then installs A and confirms. B is `clear` there too.
- **Cause:** `InheritedInstalls::rebuild` (gate/src/installs/stored.rs) brings an overdue change back as `PendingInstall::named`, with no `writes`, and `add_unless_known` (steps.rs) skips its step even if that is retained.
  `handle_report` finds overwritten changes by `writers_of`, so it misses this one: no `set_back`, and no `is_overwritten`. Only `footprint_of` allows for `unread_of`.
- **Fix:** in `handle_report`, count each overdue change of the switch whose writes are unknown as overwritten. Or store or reread its writes.
- **Elsewhere, by reading:** `take_over_rollback` and `shuts` also go by `writers_of`. So after a failover, a gated change no longer takes an overdue inverse's place, and an overdue shut is unseen.

## 2. A new leader forgets a clear, unconfirmed change whose step retention has dropped

- **Script:** `failover-forgets-clear-change-past-retention.py` (about 60 s). **Class 2.** K1, K2, B9. Showed 2 of 2, and the control passed 2 of 2. **0.7.0 shows it too.**
  `max_mib = 1`, `rewind_s = 1`. With the default window, the change must stay in time for over 75 s (by waiting again), while `max_mib` cuts the history that short. So it is rare.
- **What happens:** A is clear, and its sender keeps waiting again for a slow install. Its step is dropped, and the leader is restarted. A never becomes overdue, and `status` doesn't list it.
  33 s later B, which loops without A, is `safe` and `clear`. A's `wait` says `not_pending`. With no restart, A is overdue and B is told `gate_again`.
- **Cause:** the log keeps only the place of a change that is in time, and `Archive::trim` (ledger/src/archive.rs) doesn't hold its step. `rebuild` drops its `in_time` facts, though they say `is_awaited`, and `note_untracked` lasts only 30 s.
- **Fix:** store the switch, `seq` and footprint of every awaited change, as for overdue ones. Or have retention hold the oldest pending step.
- **Also:** with or without the restart, `undo` of A is refused as not retained, though that is what the manual tells its sender to do. Holding the step would mend that while A is in time.

## 3. Past retention, the retry of a recorded gated line says `"recorded": false`

- **Script:** `retry-past-retention-says-not-recorded.py`. **Class 5.** G3. Showed 2 of 2, and the control passed 2 of 2. **0.7.0 shows it too.** record1 had it as a lead.
- **What happens:** the refusal is documented, and its reason is true. But `false` means "turned down, and its `seq` stays free". A controller that goes by it doesn't install a change that the record has.
- **Cause:** the refusal with `FORGOTTEN` (gate/src/refused.rs) gets `recorded: false` like any other of the gate's. **Fix:** leave `recorded` out there.

## What held

I took the list of promises from shared/PROMISES.md. The recorder holds the record against D2-D5, O1-O7, V5, V6, V8, V9, V12, V18, V20, G1, G3-G7, G9-G12, G15, K1-K3, T2, T3, T9, T10, T12, T13,
S1, S4, S5, I1, I6, F1, F2, F12, H1, H3-H7, R1, R2, L2, L5, C1, C11 and C13. It doesn't cover pages, plans, diffs, wrong clocks, agents, the proxy, or full or damaged disks.

- **11 recorder runs broke nothing:** 274,000 positions and 122,000 calls, with 3 and 5 log nodes. Nodes were killed, paused, cut off, replaced and given old or empty disks.
  Five runs aimed cut links at the gate or deploys, three ran at the retention limit, and three checked timed changes in their true order. The checker caught four planted lies of four.
- `wave.py` (a timed overlay, 19,237 changes, 5 log nodes) broke nothing. With 5 log nodes, all 28 one-way cuts of `partitions.py` were answered within 4 s.
- **New mirrors** (`tools/episodes.py`): 438 episodes on fresh prefixes in 6 shards, with 692 fetches by forks, under pauses, kills and cuts. All 18,600 verdicts equalled `--from-scratch`.
- **The same, timed** (`tools/timed_episodes.py`, `extras.py`): 16,000 changes and 2,250 late findings. No true fault was missed. 238 alarms were on a change that made no such finding in true order, and each one's path existed in a true state.
- **The engine** (`tools/edges.py`, with `fuzz.py`): 278,000 steps equalled `--from-scratch`. They have IPv6, masks with gaps, shuffled ACLs, over 16 range cuts, joined `expect`s, 260 flows, anycast ends and relays.
- **Past the new limits** (`tools/padded.py`): 39,000 lines had the same verdicts with and without padding that is meant to pass `crossing_marks` or `exit_marks`.
  That holds the engine against itself, not against `--from-scratch`. I didn't confirm from inside that the limits were passed.

## Shortcuts read

**New** is new or changed since 62fe8025. I found a false `safe` in none.

| shortcut | claims | relies on |
|---|---|---|
| **New** `Acl::sorted`, `unmatched` | Only unmatched entries can differ | Order is idle within a run of one action |
| **New** `DENIES_WORTH` | Past the total budget, a deny differs | `Spent` pushes the whole cube, and callers take the result as a superset |
| **New** `at_most` (breaches, exits) | A hull stands for many marks | Wider marks are harmless. The sampled check of exits then differs, and falls back on a full one |
| **New** `Owner::Crossed` | One mark covers an end against all denies | It is `UNBOUNDED`, so no bounded or steady search, nor an island, skips it |
| **New** `note_for_breaches` | Each filter is marked once a batch | Shelves are final by then |
| **New** `queued_inside` | Inner members are queued once a step | No `check_pending` runs between two filters, and new members queue themselves |
| **New** `has_one_last_end`, `MOST_RELAYS` | A steady step can't move a relayed tunnel's end | Unlike relays, and those with ports, have marks. `encap` counts as two ends. Past 16 it says no |
| **New** `has_had_relayed_tunnels` | No relay needs a look | A changed landing settles its groups again (`by_dst_alone`) |
| **New** `may_turn_back`, `bypasses_routes` | A steady step strands only at a changed switch with one live port | Other arrivals follow routes, which have heights. A fallen port's peer counts as changed |
| **New** `is_new` (preimages) | A preimage inside a sifted cube adds nothing | That cube was opened as one that may be ridden |
| **New** `meets_itself`; a new VRF's mark | Nothing: both give `ANYTHING` | The first switch's mark isn't skipped as out of reach |
| **New** `index_losses` | Over 16 losses are looked up | The index gives the same overlaps as the list |
| **New** `highest_covering` | `out` filters below a covering one don't act | It is in the same list, on both sides |
| **New** `outside`, `rewritten_part` | Left-over headers fare as the packet, but for far rewrites | It gives `too_complex` if no rule explains a difference |
| **New** `Nesting` | Too deep is `too_complex` | `Spent` is swallowed only in `in_haste`, which a full search follows |
| **New** `join_ranges`; cuts at the median in `header_outside` | The same sets | Cubes differ in one adjacent range. The halves make up the cube |
| **New** `Routes::sparse` (intents) | A listed VRF needs no look-up by switch | The levels have every route around the prefix |
| **New** `look_ahead`, `unfed`, `Backfill` | One fetch serves all waiting steps | The leader feeds a target from the step that brings it. A fork reads the log with its own targets |
| **New** `drop_proof` | Prove once, after the fetch | Nothing is judged before `restore_proof` |
| `take_tables_of_round` | A fork's tables will do | All its mirrors are fed, and the step has no stamp |
| `Among::Steady`, `is_apart`, `is_crowded` | Rewrites that no link leads to need no look | Landings are fresh. `has_other_vrfs` turns it off |
| `approach` | Far rewriters can't reach the change | Nothing rewrites the image again (`carries`) |
| `apart::is_apart`, `is_bypassed`, islands | Nothing leads to a mark | The switches are untouched, and no rewrite carries the headers |
| `sidesteps` | New next hops meet no site | One switch with U-turns, a steady step, downhill paths |
| Twins; `touch_harmlessly` | No header ends otherwise | Both ends have U-turns and the same ACLs. An entry's deny comes before any fork |
| `rollouts` | An ACL unlike its zone gains no end | No rewrite, leak or opaque colour (`is_plain`) |
| Samples of exits; `follows_an_exit` | A few exits stand for all | The rest were alike outside the marks |
| `of_step_past_losses` | Plain losses can be skipped after one witness | It is off where there are rewrites |
| `is_idle`, `stirred` | Rewinds may skip the step | No intent bears on it, and its tables were mirrored |
| `drop_far_rewriters` | An untouched rewriter gains nothing | Preimages are suspects of their own |
| Audits: `of_zones`, `of_unrouted_tunnel` | Causes lie at a zone's mates or the exits. An unrouted tunnel is one cause | All of an entry's paths pass the same zones. **Read only:** my generators don't run audits |

Not read: core/src/sweep, most of examine.rs and of core's audit, acl/sure.rs and zones.rs, and engine/src/doubt but for spread.rs.

## Leads

- Eight networks of at most 7 switches took `check` 3 to 9 s for 80 steps, and `--from-scratch` under 1 s. 0.7.0 is as slow. They are `edges.make(SEED, 20, 80)` for 10042, 10306, 10682, 11377, 11557, 11609, 11647 and 20238.
- 13 of 150 padded networks didn't finish in 12 s, and were compared only that far.
- By reading, `Search::resume` doesn't restore `nesting`. So near 400 levels, whether a step is `too_complex` may depend on how its search was sliced.
- By reading, one slow gateway keeps every replica from hearing that verdicts are stored (`has_slow_gateway`). In a storm of alarms, that should slow all clients. Not run.
- Not run: find 1 with a real agent or proxy; deploys that roll installed changes back; premises in mirrors.
