# gate2's finds on b1

Each script showed its bug in at least two runs on b1, passed with `--control`, and was run once on 62fe8025. They need root, and `scene.py`, `lab.py` and `proposals.py` beside them.
**Old** means that 62fe8025 has it too, and **regression** that a fix caused it. K numbers are the install promises. Causes and fixes come from reading.

## 1. HTTP waits deadlock (class 3, regression from gate 3's fix)
- `http-waits-deadlock.py`. K2; a hang. Plain use.
- Two controllers each wait in one `POST /v1/wait` for two changes that don't overlap each other, as api.md allows. With the order X1(p), Y1(q), X2(q), Y2(p), neither has an answer after 100 s, nor has a third sender behind them. `status` lists nothing. 62fe8025 answers after 30 s.
- **Cause:** `wait_for_all` (gateway/src/http/installs.rs) renews the clear lines without end, while their senders can't hear of it. By reading, one such call and one change between its lines that overlaps both will do.
- **Fix:** stream each line's state, or bound the call once a line is clear, and answer the rest with `gate_again` or "wait again".

## 2. A `clear` change lands after it has left the record (class 2, old; a variant of agent 3)
- `cleared-change-lands-unrecorded.py`. K1, rule F. Both senders wait and confirm in time. No agent.
- While A is being installed, (a) a resync replaces it, (b) an operator undoes it, or (c) a plain report overwrites it. A's `confirm` exits with 0. B, which loops with A, is `clear`: at once in (a) and (b), and in (c) after one `gate_again`.
- **Cause:** `handle_report` and `undo` (installs/steps.rs) end a change that `was_clear`. `confirm` (table.rs) knows that the switch may have values that the record lacks, but only sets back those already pending. `Installs::handle` answers `Confirmed` for an ended change.
- **Fix:** keep a clear change until its sender speaks, however it left the record. Its confirmation then makes an agentless switch blind, or at the least fails, so that the sender reports.

## 3. Two proposals still loop together (class 2, old; variants of agent 4)
- `two-proposals-loop-through-a-set.py` (with agents), `two-proposals-loop-with-no-agent.py`. K1. Both senders wait and confirm, and real packets loop.
- One proposal prunes an nft set that no rule uses yet, and another starts to use it. Or, with no agent, each deletes one of two equal drops.
- **Cause:** `propose` (agent/src/propose.rs). `listed_rules` has only the chains, so an edit of an unused set gives empty `ops` and no placeholder. With no agent, the first proposal only renames a filter, which `must_be_as_recorded` ignores, and nothing else guards. By reading, there is no placeholder without an agent either.
- **Fix:** a placeholder for every proposal whose dumps differ, with or without an agent. Or refuse to propose while the cluster has any proposal of the switch pending.

## 4. The undo of an installed change is never installed, if a pending one has its rule (class 2, old; K41)
- `undo-under-a-pending-write-is-never-installed.py`. K1. Found by the random test (3 of 26 prefixes).
- A is confirmed, B rewrites its route, and A is undone with an empty inverse. B gets `gate_again` and is undone. The record lacks A, the switch has it, and a loop is cleared.
  If B had the value from before A, its inverse is empty too. Otherwise it is pending, though the manual says that it isn't ("waited for and never clear"), and counts as installed after 30 s.
  The random test also showed that if that inverse gets `gate_again` and is undone, the record has B's value, which was never installed.
- **Cause:** `undo`, `kind_of` and `handle_step` (steps.rs) hand the duty to B's sender, who isn't told. The inverse is a difference from the record, and not from the switch.
- **Fix:** refuse or delay the undo of a change that may be installed, while a later writer of its rules is pending.

## 5. Without TLS, everybody is a change's "own sender" (class 2, old; K41)
- `others-undo-counts-as-installed.py`. K1, and gate.md's Undo.
- A is clear and installed. An operator undoes it before its confirmation. The inverse isn't pending, and B, which loops with A, is `clear`.
- **Cause:** `has_the_sender_of` (installs/change.rs): `None` equals `None`. By reading, so does a shared credential.
- **Fix:** have the sender say so (`undo --not-installed`, in the recipe and `deploy`), and infer nothing from the name.

## 6. A change runs out before its sender has its verdict (class 2, old; gate 3's "same mistake")
- `verdict-withheld-until-change-ran-out.py`. K1, K2.
- `POST /v1/changes?if_safe` withholds a recorded line's verdict for 33 s behind a held line. It counts as installed, and a withdrawal on top of it is `clear`, and loops.
- **Cause:** gateway/src/http/changes.rs answers only when all lines have a verdict, and `InstallTable::add` starts the time at placing.
- **Fix:** stream the verdicts, or have a change that runs out before its call has answered become overdue. **Trap:** renewing gives find 1.

## 7. An empty gated change is taken for a missing report (class 2, old; a variant of gate 4)
- `empty-proposal-ends-blind-spot.py`. S5, rule D.
- Report 2 is held for report 1. A gated `{"seq": 1, "ops": []}` is recorded, the blind spot ends, and the gate records a loop with report 1.
- **Cause:** `blind_to` (decide.rs), `owns_its_seqs` and `leaves_seqs_to` (blind.rs) except held reports. It looks deliberate, perhaps to fill a turned-down `seq`, but the manual says "A gated change is no report".
- **Fix:** answer `unknown`, as for one with operations. An empty report can fill the gap.

## 8. A page of facts has no bound in bytes (class 3, regression)
- `large-overdue-change-stalls-the-leader.py`: beside an overdue change of 300,000 routes, an unrelated deploy takes 1.66 s and the leader writes 6.9 MB, against 0.06 s and 1 KB. By reading, that lasts for its page of 128 positions.
- `waits-of-a-large-step-are-quadratic.py`: each single `wait` for a line of a 24,000-line atomic step writes 239 KB, against 97 bytes.
- **Cause:** `write_facts` (installs/stored.rs) rewrites all of 128 positions, with the overdue footprints. `take_checkpoint` then pauses a microsecond a byte, which holds up every `confirm`.
- **Fix:** a blob of its own for each overdue change, written once, and pages by index too.

## 9. Nobody confirms the new pending inverses (class 5, regression)
- `regated-change-waits-behind-own-inverse.py`. K3.
- After `not_pending`, "undo it and gate it again" waits 30 s behind its own inverse, and gets `gate_again`. The verdict of `undo` doesn't say that the inverse is pending. The recipe in gate.md and Python's `_take_back` never confirm one.
- **Fix:** say so in the verdict, and confirm it in both. Find 5's flag would do too.

## 10. The agent doesn't confirm changes that it has seen installed (class 5, regressions)
- gate.md: "The agent confirms each change when it sees the router install it".
- `agent-never-confirms-two-step-install.py`: after `ip route del; ip route add`, the next overlapping change waits 28 s and gets `gate_again`. **Cause:** `confirm_through` skips `may_land_unrecorded`, even once a report has the change's own value. **Fix:** end it then.
- `agent-leaves-installed-change-overdue.py`: an installed change becomes overdue, and denies those behind it, while an earlier unrelated one of its switch is being waited for. **Cause:** `installed_on_router` is a watermark, which 30 s no longer bound. **Fix:** report the `seq`s that are still pending.

## 11. A rolling upgrade revives a confirmed change as overdue (class 5, regression)
- `old-leader-revives-overdue-change.py`, with `OLD_HOPCHECK` (62fe8025 by default). An acknowledged `confirm` is lost, and overlapping waits fail until it is given again.
- **Cause:** the `gate.install-facts.*` blobs are stored in format 1. An old leader leaves them, and `InheritedInstalls::rebuild` believes them.
- **Fix:** store them only from format 2, or drop them if the last checkpoint is an old leader's.

## 12. After a failover, confirming an overdue change sets others back (class 5, regression)
- `confirm-of-overdue-sets-back-after-failover.py`. K3. The answer blames a report that never was.
- **Cause:** `rebuild` sets `is_overwritten` for every overdue change that was clear. **Fix:** store its rules' hashes, or set that only when its switch reports.

## What held
- **Order** (`fuzz_order.py`): 22,000 lines from eight controllers, with rival `seq`s, copies, port lookups, atomic steps, held reports, 4 kills and 4 pauses. No unnumbered submission was recorded out of order, and nothing hung or panicked. Verdicts weren't checked against a reference.
- **Installs** (`fuzz_install.py`): 1,871 changes, with failed installs, 8 kills and 3 pauses of the leader. Each install met the cut of its verdict. With undos of confirmed changes, it gave find 4.
- **Agents** (`afuzz.py`, `prop.py`): 1,490 deploys and 630 undos beside bursts, with 8 kills. None was refused, slow or left overdue. Proposals weren't needlessly refused after undos, denies or restarts.
- Overdue changes outlast failovers and the removal of their switch or VRF. `undo` works after an agent dies amid a burst. A slow install of 4,000 routes makes no agent stale.

## Leads
- By reading, `Reporter::installed` may confirm an inverse before the agent has seen the undone change land (FPM, or a polled firewall).
- By reading, overdue changes count in `MOST_OPS` for good, so "no new change is clear for 30 s" has no end. And a new leader forgets that an overdue change shuts a port.
- At the third surprise, a change is recorded beside a briefly held report. That is documented, but weaker than S5.
- Not tried: TLS, restores, retention, tunnels through failovers, cut links between nodes, and the proxy's inverses.
