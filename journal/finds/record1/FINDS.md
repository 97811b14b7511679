# Finds of the tester `record1`, at 62fe8025

Unchanged release build. Scripts need root, and `scene.py` or `rig.py` beside them. Paths are under `crates/`. Causes and fixes are from reading; no fix was run.

## 1. An undone gated resync leaves its blind switch trusted, and the gate passes a real loop

- **Script:** `undone-resync-leaves-switch-trusted.py` (after a restore), and `--refused` (no fault at all). **Class 2.** S1, S4, S5, K1. Default settings.
- **What happens:** A controller gates a resync for a blind switch, and is told `clear`. The install fails, so it runs `undo`, as docs/gate.md says. The record is back at the tables that weren't known, `status` has no blind spot, and a route that really loops is recorded as `safe`.
- **Cause:** `Missing::mend` (gate/src/missing/mod.rs), through `BlindSpots::handle_placed`, clears `is_restored`, `held` and the debts as soon as any resync is placed. Nothing brings them back when it is undone.
  It is akin to gate 4, but a mend of that which lets gated *resyncs* cure will leave this.
- **Fix:** keep what a gated resync cured, durably, and put it back when its inverse is placed. Or let it cure only once confirmed. Simplest: the inverse of any resync that cured something makes the switch blind until the next resync.
- **Traps:** an inverse sent by hand (`undo --print`, `meta.undoes`); an undo after the change has run out of time; a resync in an edit's file.

## 2. A late copy of a resync from before a restore ends the blind spot, and the gate passes a real loop

- **Script:** `old-resync-ends-blindness-after-restore.py`. **Class 2.** S4, S5, `LateCopy`, B9. Default settings.
- **What happens:** A `hopcheck submit` of resync 1 hangs on a paused gateway. The line goes in by the other gateway, and report 2 is acknowledged. A restore loses both. The hung `submit` then resends by itself, and the switch is trusted without report 2.
  The line has its old `seq` (so this isn't K45), and a `time_us` from before the restore.
- **Cause:** `Missing::mend`: `is_restored &= !change.may_skip()` ignores the resync's date, though `Owed::is_older_than` checks it for refusals. And the client's session takes `UNAVAILABLE` at a restore for an ordinary failover.
- **Fix:** a resync dated before the restore doesn't end `Restored`. For untimed ones, have a resend carry the lineage under which it was first sent, and record it without a cure.
- **Elsewhere, by reading:** a late copy of lost report n+1 is recorded on top of a fresh resync that reused n.

## 3. `after` isn't followed through another change, so a harmless change gets a late finding on an impossible cut

- **Script:** `after-through-another-change-is-ignored.py`. **Class 2.** T2, T14, T12, B13. Defaults, no fault. The recorder met it first.
- **What happens:** m2's seq 1 is `after` m1's seq 1, and m2's seq 2 is close to both. Seq 2 gets an unexpected late finding on the cut `{m2: 2}`, which lacks m1's change. That cut is forbidden, and the path shown never existed. The only true finding was m1's, and expected.
- **Cause:** `follows` (rewind/src/doubts.rs) reads only a change's own `after`. `Window::with` and `cut_before` close it over the window's steps, but `gather` has left out those on other headers, which carry the chain.
- **Fix:** have the stamp or the record carry, for each step, the `after`s that it inherits from its switch's and its `after`s' steps within `near_us`.
- **Traps:** the middle step may lie in another shard, so the leader must work it out. By reading, `Doubts::new`, `rivals` and `overtakers` have the same flaw, which gives needless `clock` verdicts.
- **Elsewhere, seen once in the record:** `Window::must_precede` compares stamps that `after` has lifted. A change was blamed on a cut with another whose clock was 2,245 us later (error 1 ms). `surely_follows` handles that, and `must_precede` doesn't.

## 4. One slow change among eight close ones stops all late findings for minutes

- **Script:** `slow-step-in-a-crowd-stops-all-rewinds.py` (`--wait` measures it). **Class 3**, and a silence. T5, T3, L8, rule K. Defaults, no fault.
- **What happens:** Eight switches change one prefix at the same moment, and one of the changes takes 2 s to judge. All verdicts are in after a few seconds. An unrelated real loop, which a late report shows, then got its late finding after 111 s on idle cores. On busy ones it never did, and was called `unchecked` after 175 s. The control takes 0.1 s.
- **Cause:** `Budget` (rewind/src/budget.rs) counts cuts and not their cost, so `Window::try_all` may run hundreds of judgings of seconds each. There is one `Lane::Main` for all shards (`begin_pass`, order/src/review/reviewer/passes.rs), which is held until `expire_pass`, after the window plus 30 s.
  `Action::Abandon` doesn't stop the running job, which keeps the pool's turn for rewinds, so the next pass can time out too.
- **Fix:** make a rewind cancellable, charge search steps to the rewind's budget, and call the step crowded when they run out. Let other headers' or shards' rewinds go on meanwhile.
- **Elsewhere, by reading:** `expire_pass` gives up every step that shared the pass, and ends an audit that timed out as if it had found nothing.

## 5. A gap is forgotten while a step in it awaits its verdict, which is then a phantom `unsafe`

- **Script:** `forgotten-gap-makes-phantom-unsafe.py` (window of 5 s), and `--defaults` (60 s). **Class 2.** T2, T4, B7, B9.
- **What happens:** An untimed change falls in a source's gap, which an untimed resync closes. The verifiers are down for longer than the window. The verdict is a firm `unsafe` for a loop that never existed, and isn't withdrawn. After a short outage it is `unknown` (`stale`).
- **Cause:** `Reviewer::remember` (order/src/review/reviewer/mod.rs) starts its fold at `(unruled, u64::MAX)`, so steps with no ruling keep their position but not their time. `forget_gaps(kept_us)` then drops the gap.
- **Fix:** take the earliest `at_us` of the steps from `unruled` on into `earliest_us`.
- **Elsewhere, by reading:** a timed step whose own judging outlasts the window. The close steps just before it are trimmed too.

## 6. The audit of old reports tells of one standing loop, and withdraws the others

- **Script:** `audit-of-old-reports-merges-faults.py`, and `--wide`, `--expect`. **Class 2.** T13, T12. Window of 3 s.
- **What happens:** Two reports older than the window each make a subnet loop. Both loops stand, and no switch is stale. One gets a late finding, and the other only `withdrawn` with `expired`.
  With `--wide`, a later harmless `set_port` takes the blame for two different cycles, and one is told. With `--expect`, that one is also `expected`, by the harmless change's `expect`, so nothing unexpected is ever said.
- **Cause:** `History::audit` (rewind/src/lib.rs) has one witness for each root cause over the whole scope. `cause_of` gives it to the last step whose reach holds it, and `Found::merge` and `Alarms::raise` keep one for each step and topic.
- **Fix:** audit each touched step's own reach, or at least try each suspected witness again before `close_unprovable` withdraws it. Take `expected` only from a step that could have caused the fault.

## 7. A source's late reports in an atomic step confirm a phantom

- **Script:** `late-atomic-step-confirms-phantom.py`. **Class 2.** T2, T10, B7. Defaults. Unlike time 6, there is no resync and no lost report.
- **What happens:** A stale source sends its late lines with their true `time_us` and `--atomic`, and then its progress. A loop that never existed gets a late finding. The manual says that `time_us` doesn't order such a step, but the lines themselves say that the old tables had gone.
- **Cause:** `Sequencer::place` (order/src/sequencer/mod.rs) stamps it as untimed and notes no gap, and the progress is then believed for all the time before.
- **Fix:** record a durable gap from each line's `time_us` to the step's stamp. The same holds for lines with one `step`.

## 8. A late finding's cut has half an atomic step, and its witness is no path on it

- **Script:** `late-finding-names-half-an-atomic-step.py`. **Class 2**, mild. T12, B2, B4, V7. The clock error is 100 ms, only to aim.
- **What happens:** The cut should lack an atomic step of two switches. `seqs` has its first line, and the witness shows m1 at seq 1 forwarding what seq 1 discards.
- **Cause:** `Reviewer::publish` (order/src/review/reviewer/notices.rs) takes back `without` by `Timeline::get`, which gives only a step's last change.
- **Fix:** take back every entry at that position. By reading, with two lines of one switch it also goes back only one.

## 9. `history` calls unchecked changes `safe` past a rewind's first 100

- **Script:** `history-calls-unchecked-changes-safe.py`. **Class 2**, mild. H7, H3, C20, T15. Defaults, no fault.
- **What happens:** 150 changes, each a real brief loop, are given up. `history` gives 50 of them `standing: safe`, and `--result unknown,unsafe` leaves those out. Nothing says which they are. The total in `status` falls to 0 at a failover.
- **Cause:** `give_up` (order/src/review/reviewer/audits.rs) logs only a count in `others`, and `notices_in` (ledger/src/late.rs) ties a notice to one step. `crowded` lives in the leader.
- **Fix:** log the others' positions as ranges in that notice, and have `notices_about` apply it to each.

## 10. A leader that no gateway reaches stays for good, if the reachable log node is cut from it

- **Script:** `unreachable-leader-never-steps-down.py`. **Class 3**, for as long as the cut lasts. L4. It takes five cut links.
- **What happens:** L and B lose the gateways, and L loses C. C has a majority with B, and all gateways and verifiers. Nothing is answered in 45 s. The control takes under a second.
- **Cause:** `better_leader` (log/src/supervise.rs) hands over only to a peer that it hears itself. B keeps L in office, and C's log falls behind, so C can't be elected.
- **Fix:** have reports say whether a node hears a reached peer, and hand over to such a node, which then hands on.

## 11. At the retention limit, a delayed verdict is dropped seconds after it is given

- **Script:** `verdicts-dropped-as-soon-as-given.py`. **Class 5.** O9, O5, B9. `max_mib = 1`, `rewind_s = 1`. R11 and N18 can be read to allow it.
- **What happens:** A looping report gets `deadline` while the verifiers are down for 25 s. Its sender asks again 8 s after their return, and gets `refused`, although it is recorded. Its switch goes blind. A running `watch` did get the verdict.
- **Cause:** `Archive::trim` (ledger/src/archive.rs) counts the window plus 15 s from when a step was logged, and not from when its verdict was stored.
- **Fix:** keep a step for that long after the stored mark passes it. It fits with the mend of record 1.

## 12. A new leader reviews a settled late report again without its past, and confirms a phantom (as grave as 1 to 3)

- **Script:** `failover-rewinds-old-report-into-phantom.py` (window of 15 s), and `--defaults`. **Class 2.** T2, T4, B7, B13. The recorder met it first. It takes a late report, any open suspicion, and one failover.
- **What happens:** A late report's suspicion is rightly withdrawn. An unrelated suspicion at an earlier position stays open. Once the change that overtook the report is older than the window, the leader is killed. The next one gives a late finding for that loop, which never existed, on a cut that mixes times a second apart.
- **Cause:** `Reviewer::remember` (order/src/review/reviewer/mod.rs) keeps `resume_from` at the open case, but trims the floor by the times of open cases only. `Recall::push` (recall.rs) makes every late step from `resume_from` on a case again.
  Its rewind can't take back the overtakers below the floor, and `History::since` gives what it has without a word.
- **Fix:** keep the floor before the time of every late step from `resume_from` on, or store which of them are settled. Also have a shard refuse a firm answer for a time before its history begins, which record 1 needs too.
- **Traps:** calling those steps `unchecked` on recall would spoil ones that were checked. A test needs other traffic, since shards learn the floor from their feeds. With 2,600 steps or more it did not show (5 runs), and I do not know why.
- **Elsewhere, by reading:** a late step whose suspicion expired on a gap is judged again without the gap, once the resync is below the floor.

## 13. After a restore, a restarted agent confirms the backup's open suspicions

- **Script:** `restore-confirms-withdrawn-phantom.py`. **Class 2.** T2, T10. Real agent, window of 10 s. **A variant of time 5**, to check its mend with.
- **What happens:** A suspicion is open at the backup, and is then disproved. After the restore it is a late finding. This holds at any age past the window (the script's is 2.5 windows), and so for any ordinary backup. An agent that keeps running gives `expired`.
- **Cause:** `last_known_us` (agent/src/record.rs) begins the unseen time within the window, while `Reviewer::expired_us` keeps all suspicions for an unheard source.
- **Fix:** besides that of time 5, have the first leader after a restore open a gap for every source, from its last kept report to its resync.

## Repeats

Each script showed its bug at least 3 times (11 and 12 after their scenes were mended), and each control passed at least twice.

## What held

No acknowledged change was lost or moved, no verdict was wrong for its cut, and no node stopped by itself.

- **The gate with cut links:** two runs of the earlier recorder (3 and 5 log nodes, 18,500 positions, gated, keyed and wait/confirm clients) broke nothing. All 28 one-way cuts of `partitions.py` were answered within 5 s. Of about 100 random lasting partitions with a usable leader, three had no answer in 20 s (find 10, and the first lead).
- **Past retention:** 23 kinds of call were sent again after their history was dropped, and again after a restart of all nodes. None was recorded twice.
- **At the retention limit:** two recorder runs (450 s, 310,000 positions, one with all the recorder's short faults) broke nothing. A soak of 10 minutes at `max_mib = 4` kept each folder at 11 MiB or less, through floods of reports, turned-down and refused lines, failovers, a paused follower and a stalled watcher.
- **Crowds, and timed changes beside slow steps:** 12 runs of `recorder/cload.py --truth` had 112,000 changes in bursts of up to 16, with clocks off by up to the clock error, and about 12,000 lasting findings. `recorder/ccheck.py` has no planted-lie test.
  No `unsafe` was a phantom, and every suspicion ended. No lasting fault was missed in silence, but for 48 whose packets an earlier report older than the window had altered. The record's faults were eight wrong cuts or witnesses of late findings, which I put down to finds 3 and 12.
- **A restore with an open suspicion** ends it as `expired` if the agent keeps running. A paused gateway's own late copy gets 503.

## Leads

- One random partition had no answer in 20 s although the leader heard a reachable follower, and terms kept rising. It may not be find 10. It is the second of `recorder/rpart.py BINARY 5`.
- Past retention, a retry of a gated line that *was* recorded is refused with `"recorded": false`.
- A pending change that is older than the history becomes `not_pending` at a restart. By reading, it can then not be undone.
- In the soak, log nodes' resident memory was still rising (to 100 to 179 MiB). The run was too short to tell a leak from bounded memory.
- By reading, `vouch` and `retire` turn suspicions from *before* them into late findings.
- Not run: `log recover` with open suspicions; untimed changes, edits and intents inside crowds; a soak of hours; real full disks.
