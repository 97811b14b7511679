# fixes8: 0951916a..eb882531

Each script showed at least twice on eb882531 (6: once, and once by held/batch-translations.py), and its `--control` passed. All need root, and 2 to 6 finsy.
lab.py, rig.py and scene.py are earlier testers' rigs, unchanged. The gNMI and P4Runtime switches are mocks.

| n | class | script | 0951916a | 0.7.0 |
|---|---|---|---|---|
| 1 | 2 | agent-confirms-first-of-two-inverses.py | shows | the scene can't be set: its inverse is never clear |
| 2 | 2 | restarted-proxy-still-hides-loop.py | not run (it lacks the fix) | shows |
| 3 | 3 | leaked-subscriptions-lock-proxy-out.py | right | not run; it has the leak, by reading |
| 4 | 3 | future-stamp-rereads-switch.py | right | not run |
| 5 | 5 | newer-leaf-confirms-older-deletion.py | shows | not run |
| 6 | 5 | deleted-translation-still-refuses-batch.py | right | not run |

## 1. The agent confirms an inverse that is being installed, once a second inverse replaces it
Promise: gate.md, "no order or failure of installs makes a fault that no verdict showed", and "Undoing several changes takes them all back, in any order". It takes no failure and no pause.
X1 and X2 wrote one route, and are installed. X2 is undone, and its inverse is clear. X1 is undone too. The first inverse's `wait` now says `not_pending`. Y is safe and clear, that inverse lands, and a real ping loops.
The agent then reports the landing as `unsafe`, after the fact.
Cause, by reading: `Mirror::handle_recorded` ends the replaced value, so `first_seq` passes its change, although its sender has waited and has time. `reasserting` protects only the later change. The gate's `pending` refusal keeps gated second writes out, but not undos.

## 2. A restarted proxy still hides a loop (connect6's find 3 is half mended)
Promise: proxy.md, "as after a long outage or its own restart, an empty report follows, which `watch` calls `unchecked`"; `NoneMissed`.
The old proxy dies with a loop of 1 s unreported. The new one starts while the cluster is up. The empty report comes, with its `meta`, but is `safe` and gets no `unchecked` line.
Cause, by reading: follow.rs dates it at the new proxy's `started_at`, only milliseconds before the resync, and gaps.rs drops a gap within the clock error. The test and connect6's script both start the proxy during the outage, which widens that span.
With `MODE=enforce` there is no empty report at all: `may_forward_ungated` asks about the new proxy's mode, but the writes were the old one's.

## 3. Dropped gNMI subscriptions are never closed, and the new reading leaks one each time (new)
Promise: `OnlyTime`; proxy.md on following a switch.
A switch that serves two subscriptions, and changes during its first two readings, refuses the third. The proxy drops the good one, and the switch stays unmodelled, since both are still open there.
Cause: gnmi.rs:43 ends the requests with `stream::pending()`, so dropping the responses resets nothing. That leak is old: with a limit of one, 0951916a was locked out too. `read_again` adds to it, and its failure ends the good subscription.

## 4. One leaf with a future timestamp makes the proxy read the switch again and again (new)
Promise: `OnlyTime`; `Unknown`. The switch's clock is right now, but a leaf last changed before it was stepped back.
There were 21 whole readings for 50 changes, 32 subscriptions were left open, and 30 of 50 dry runs through the switch weren't `safe`. On 0951916a: 0, 2 and 0. The script is now shorter: it then gave 12 readings for 12 changes and 23 left open, but every dry run was `safe`, so that part may have been load.
Cause: `Told::apply` holds every later notification against `read_ns`, the reading's latest timestamp, with no bound.

## 5. A newer leaf "explains" an older deletion of its whole entry
Promise: known-issues.md says that such a notification stays only "for a few times `gnmi_delay_ms`". Here the route is still unmodelled 12 s later, with a delay of 0.5 s, so a loop is `unknown`.
Cause: `Unconfirmed::handle_newer` removes the deletions of a path's ancestors. The scene is contrived.

## 6. A translation that has been deleted still refuses batches (new)
Promise: proxy.md, only an address "that a translation or a tunnel gives packets". Cause: `Targets` only grows. I didn't try whether a failover ends it.

## Second reader's rulings (by reading; I built and ran no test)
**step_files.rs, `each_step_of_a_file_has_the_whole_deadline`: right in its idea, but less strict.**
- The old one demanded that a whole file of 2,000 steps finishes, by retries under a short deadline. The new one needs one step past one deadline, so a file that is cut off after two deadlines passes.
  It resends only 100 lines, with no deadline, so a retry that spends its deadline on recorded steps passes too.
- `has_begun` can be met by the last try's undecided step, which is still delivered. The sleep may then start before the call, so a single deadline for the file can pass by luck, in any of 20 tries.
- To mend it, demand that the steps before the first `deadline` verdict are safe *and* that some try finishes its whole file, and use a step of this call for `has_begun`. Its doc comment now sits on the test above it.

**proxy/trials.rs: right, and as strict in what matters.** The resync's exact `meta` is still demanded, and every later line must be `simulated`. But `eventually` can pass before the empty report has come, so that isn't surely checked.

**agent/cut_off.rs: right, and slightly stricter.** It pings only if the kernel has lost the entry, so it can't hide an agent that is wrong about one that is there. The new assertion adds a check.
The first `until(10.9.1.1, delivered)`, and the last, rest on the other gateway's entry in the same way, and can still fail on a slow machine.

**proxy/telemetry.rs, `skipped_states_…`: right, and stricter.** The indexes move by just the one new report, and its line is now demanded.

**proxy/batches.rs: stricter.** An expected failure became a test, with a control.

**order/cluster_time.rs: weaker than at 0951916a, rightly.** The hold was undone: against fdfba016, `order` has no change in `clock/`, and this file only gains the expected failure. Its `should_panic = "Lagging"` is specific.

**faults' lapses.rs and firewalls.rs, agent's tests/scene.rs: as strict.** A helper was split off, a test renamed, and a field added.

**released-format.txt: right.** One JSON field with a default.

**The new `the_time_that_a_resync_stands_for_is_unchecked` misses find 2,** since it restarts the proxy only while the gateways are paused.

## What held (scripts in held/, which only print)
- Unchecked inverses: one line, in `watch` and `history`, for an undo with or without `--not-installed`, the sender's own report and a resync. A failover before or after neither loses nor repeats it, and makes none for a confirmed change.
- A retry of an undone change is refused with `"recorded": false`, by the command and HTTP, in spite of the new acknowledgement.
- Batches across a translation are refused if it came in the base, after a failover, and with 30,000 more routes.
- connect6's paused-agent, deploy and `RESTART=1` scripts pass. So does a redo under a paused agent (`REDO=1`). Gating again after an undo is no slower.

## Leads
- A retry whose first step was *undone* goes on to record steps that were never judged. Each is safe on its cut, but gate.md says so only for one that was "overwritten". Seen once, with a file that had grown.
- Not run: the gate's reservation for the log (round.rs), the resync for overdue changes, mixed releases, the agent's ports and FPM.
