# Finds of the tester `record14`

A model tester, on the log's changes and the promises as a whole. Development builds, on four cores that builds were using too, at a load of 70 to 320.
Build A is dd603565. Build B is main at c39db74c, with all eight packages. **No acknowledged change was lost, and no verdict differed after it was told.** No new bug of the product was found but a stale number in the manual.

## What is promised, and what held it

| the promise | held by |
|---|---|
| The brief's five: durable and counted, exact on a cut, in each switch's order, with witnesses, and never `safe` unchecked | `load.py` with `check.py`, and the promise check |
| The named ones in [the promises](../../../docs/promises.md), from `Durable` to `LateCopy` | The promise check, and `load.py`, `brief.py` and `deploys.py` |
| New: a verdict that was told never differs, even if it is `too_complex` | `told.py`, and the check `Told` in `check.py`, which compares witnesses too |
| A switch's verdicts come in order, though they are stored out of order | `told.py` |
| New: time doesn't end a change or an inverse that was sent with `will_confirm` | `confirms.py`. Half of `load.py`'s deploys now say so too |
| New: only a dated resync ends a restore's blind spot | `resyncs.py` |
| New: nothing is lost in the full stop from 0.8.0, and clients ride it out | `load.py --old` |

The scripts are in `../record9/recorder`, and `all.py` runs them. As controls, `told.py` fails on 0.8.0, whose history waits for a verifier, and `Told` catches a falsified witness.

**Not checked:** the proxy's promises, pages, real agents, spans, wrong clocks, full or damaged disks, what `log lost` lists, and `all.py`'s `rich-*`, `crowds-3`, `wave-5-power`, `intents`, `audits`, `blind` and `plans`.

## Every run

`all.py` had `--seed 14`. In a `power` run each stop of a log node is a power cut.

| run | build | result |
|---|---|---|
| Four recorders | before A | Didn't start: my copy of the scripts broke their links |
| Four recorders | before A | `installs-3` held. Three `power` runs couldn't start (find 5) |
| `resyncs.py`, three nodes | before A | Held |
| 15 recorders, then `told-maze` | A | 13 of 16 held. **Failed:** `deploys-5-power` (find 2), `brief-5-power` (3), `confirms-3-power` (4) |
| Promise check, seed 140716, three nodes; 140717, five, `--mix plain` | A | **Both failed:** `Unknown`, `NoPhantom`, and in the second `Exact`. It is the bug of held untimed changes in [spans](../../spans.md), which was mended meanwhile |
| The same two | B | Held |
| 16 recorders | B | 15 held. **Failed:** `truth-3` (find 6) |
| `truth-3` again, in the foreground | B | Held |
| Promise check, seed 60207, five nodes, `--mix plain --haste 10`, 60 s | B | **Failed:** `OnlyTime` (find 1). All else held, `Lives` too |
| `load.py`, seed 3, 12 s, for the falsified witness | A | Held |

## Finds

1. **Overload, open and known.** At ten times the load on starved cores, gated changes waited up to 183 s. One was answered 2 s after the check had given up, two minutes after the last fault.
   It fits [the backlog](../../bugs/seed-60207-is-a-backlog.md) of that seed, and I didn't profile it. The one failure of `Lives` that the author saw there didn't recur in this shorter run. Its record is gone, so it stays unexplained.
2. **An inverse that can't be undone,** a known issue, came up in a plain run of 183 steps. It had to take back two changes. The controller ignored the refusal, so its switch differed from the record, and four changes waited 70 s behind it.
   `status` listed it as overdue. `deploys.py` now installs and confirms it, as the refusal says, and its checks are the same. The run on B didn't meet that case, so the new branch hasn't run.
3. **`bcheck.py` was wrong.** The gate turned down a filter that does move a black hole in the VRF `red`, which the checker didn't model. It now accepts just that, and the same record holds.
4. **My `confirms.py` was wrong.** It waited for the word "overdue" in an answer that says "wasn't confirmed in time".
5. **`all.py` couldn't start,** since its `powerfs.cc` was never committed. It now builds the other one, with the mount open to the nodes' groups.
6. **A paused gateway died of SIGHUP,** in the second that the shell which had started the run in the background ended. A paused `sleep` does the same, so run these in the foreground.
7. `docs/api.md` said that an `Ack` waits 2 ms or more. It is now 5. Mended.

## The altered tests

| test | ruling |
|---|---|
| `each_step_of_a_file_has_the_whole_deadline` | **Stricter.** The same 2,000 steps, 500 ms and modes, with no retry. Each step takes 480 ms, and its twin shows that 520 ms fails. The old one passed any file that ended within ten tries. The leader is now a stub and HTTP is left out, but `a_step_passes_that_is_begun_after_a_whole_deadline`, which is only renamed, has both |
| The simulation's old copies | Justified. It was an expected failure on one seed, and now demands on eight that the entry is set aside and no other is lost. The loss itself stays, as an assumption |
| The engine's expected failure, and `nor_does_it_change_in_an_upgrade…` | Justified, and stricter: a verdict must now outlast replicas that can decide nothing |
| `storm`, `spared` | As strict. The bounds are the same, on judged steps, and all must still be judged while the log is stalled |
| `its_verdict_can_be_had…` | Stricter: it reads the ledger |
| `refusals.rs`, one format | As strict. It keeps the stronger case |
| `a_resync_ends_a_blind_spot_wherever_the_leader_fails` | **Loosened:** it let a `stale` switch pass in the half with no restore too, whose resync is untimed. Strict again, and it passes |
| Dated resyncs; `set-aside/segments`; `releases_are_mixed…` | Justified by the new rules. No assertion on what remains is weaker |
