# Changed tests, checked by a model that wrote none of them

Each was read against 09f60b3 and its own history. Only the numbers given here were run again.

## The log

- `full_holders`: **asked less**. After it failed, its story was changed twice so that the leader syncs first, which leaves out a real bug. The case is back as the scenario `full-holder`, expected to fail. It fails in 8 of 8 seeds, and the log comes back once there is room. The narrower story stays, for an entry that is only in memory.
- `TrustOwnDisk`, looked for in `rejoining`: as strict, since it must still show as a wrong answer or a loss. It does in 3 of 16 seeds. `log` first shows it at seed 163, too rarely to test, so random faults alone are a weak guard of the floor.
- The same bug isn't planted on an empty disk: accepted. That makes it harder to find, not easier.
- Planted bugs run as processes: stricter. A panic or an abort doesn't count as a find.
- `sim/src/logs.rs`: stricter. A start on a full disk may not fail. Its new exception, a displaced node, is only for the new scenario `histories`.
- `rejoin::tests`: as strict. Each old case is there, with a founder to wait for and a term to raise. Two assertions are reversed, for both sides of a restore with the third node silent. That is the fix, and a stated break. A recovery still displaces the disk.
- `upkeep/relays.rs`: as strict. It drops only a connection that its dialler has closed with nothing sent but the greeting, and a greeting can't cross a cut.
- `verifiers_are_rebuilt_although_a_follower_lags…` (not listed by its author): stricter. It has a heavier load, and bounds the rebuilds.
- The rule for pre-votes had no test. `whoever_grants_a_pre_vote_takes_on_the_askers_term` is one: 16 of 16 seeds fail without the rule, and none with it. It sees the term, not that it is synced before the answer.
- The table in [rejoin-floor](bugs/rejoin-floor.md), against openraft 0.10.2: all six rows hold. Two more calls start a campaign with no pre-vote, and neither is reached: `initialize`, which the log never calls, and `startup`, which needs `enable_leader_restore` to stay off.

## Alerts

- `more_waived_faults…`: stricter, but it threw away unread any page that came between its new check and the next `resolved`. **Restored**: the check comes last.
- The two deleted tests of `faults/src/waivers.rs`: right to drop the limits on VRFs and on 32 prefixes. But they also demanded that a waiver for some ports leaves a fault on all ports paging, also under a new leader, and the tests of paging that stand in don't. **Restored** as `waivers_for_some_ports_silence_a_fault_only_if_they_leave_none_out`.
- `faults_keep_their_history`: **asked less**. Its new wait came before the old assertions, so `faults` didn't have to be right straight after the safe change. **Restored**, and the wait has a change of its own.
- `each_unmodelled_rule…`: as strict. It follows a stated break, and another test demands that the old kind doesn't end the warning.
- `faults/src/alerts/tests.rs`: as strict. Only its set-up and one signature changed.

## Blind spots and loads

- `a_refusal_waits_for_a_leader…`: as strict. It still demands an exact answer, and the new one is the fix: a report sent before its switch was added makes a blind spot.
- `fleet/world.rs`, the simulation's observer and the harness's `run`: as strict. They follow new messages. The world passes over `Undone`, as it does `Acked`, so its tests don't check that mark.

- `agent::zebra::the_recorded_routes_stay_under_a_rule…`: **asked less**. After it failed it was made to wait for the resync, which hid [a real bug](bugs/rule-ends-before-tables.md). **Restored**.

## Weakened before 09f60b3

- Exact fault histories in large tables (e823d4d): **asks less**, as the product does. The dropped test is back as `known_issue_so_should_large_tables`, expected to fail. `tests/watch.rs` went with the code that it tested. Its three other sorts of network are **restored**, for small tables and for large.
- `Lives` and `unsure` dates: **asked less**. It didn't look at them at all, and they were 87% of a run's dates. **Partly restored**: each must name the step at its position, and the fault must stand after an unsure opening. A lie shows that. One fault of the idle cluster must have its very steps, and be sure of them. Under load that is `known_issue_so_should_a_tracker_that_is_behind`, expected to fail.
- A gated refusal with no cut (f663691): **asked less**. **Restored**: a refusal must name no cut, and have `"recorded": false` just if it is gated or a dry run. A lie shows that.
- A dry run beside a new waiver (e75c120): as strict. One choice still holds for all lines, and the first line that it bears on makes it.
- `a_prefix_that_is_lost_everywhere_pages…` (e4b0076): **asked less**, since it passed over a second page. **Restored**, and it now demands that nothing else paged. It passed 56 of 56 runs at a load near 500.
- `more_waived_faults…`: as strict. It now makes the case of the race on purpose, and demands silence.
- Real packets: **asks less** in two ways. It drew no `reject with tcp reset` beside any `meta` match. **Restored** for all but `meta protocol`, which nft leaves out of its listing. Packets that come back to a router are still left out, and must be under a tenth. Both are limits of the product, and each has a test with real packets that is expected to fail. The first can't be mended from a dump, which is the same with the condition and without.
- The promise check's resyncs and fixed retry (9e564cb): as strict. No check changed, and both reach more.
- Seeds 900 to 1000 (8df4eba): stricter. The first 600 still run.
- `bench`: a9403e1 narrows the excuse for a wavering gate, so it is stricter. The limit on the second opinion ends a run that used to die, and the report says so. Its test demands all 40 verdicts. A wavering gate, and a result that should be `unknown`, are [caught now](bugs/bench-passed-wrong-answers.md). The published figures had no second opinion.
- `#[needs]` (420a238): stricter. Those tests used to return early and count as passed. A run can still be green with them ignored, so read its count.

## Changed in the last round

- `paging/truth.rs`: **asked less**. A header could page as a black hole after a loop even if every step had expected that. **Restored**. The rest is stricter.
- `paging/world.rs`: `submit_expecting` also accepted `unknown`. **Restored** to expected or safe. Ended waivers in the log are as on a leader.
- `alerts/tests.rs`, `send`: as strict. Only the set-up changed.
- The three restore tests of `webhooks.rs`: stricter. They follow the fix, and demand that nothing is resolved early.
- `unless_it_hangs`: **asked less**. By processor time, work that is blocked would never have failed. **Restored**: it counts all but the wait for a core.
- `steps_left_to_a_replica…`: as strict, with twice the cases.
- `old_attempts.rs`: **asked less** than the test that it replaced, which compared whole verdicts. `seq` and `undone` are **restored**. A refusal's `seq` of 0 counts as none, since the first answer echoes it and a retry's doesn't.
- `a_newer_format_is_refused…` and `a_sole_voter_first_hears…`: as strict. Each follows a new name or number.
- `synced_holders`, the retired verifier's test and `histories`: stricter. The first is the same story, and must now pass.
- `check/searches.rs`, `truth`'s `random.rs`, `bench/timed.rs` and `test_console.py`: stricter. `mixed.rs` draws the same edits. `harmful_edits.rs` is new, and what it skips is an expected failure.
- `rewind/tests/edits.rs`: **asked less**. A change that is part of the edit was no longer checked for findings at later steps. **Restored**.
- `a_gated_filter_keeps_its_id…`: stricter. One assertion is reversed, which is the fix. It still demands the agent's own copy, no second one, and a flag only for the missing filter.
- `with_no_cluster_a_deadline_is_kept…` and `a_refusal_waits_for_a_leader…`: as strict. Each demands an exact answer, and the new one is the fix.
- The test of containers (b0da7220) and `until_settled`: as strict in their assertions, and narrower in their scenes. Each waits out a moment that the agent may call unchecked, which the manual states.
- `installing_a_gated_step_leaves_the_next_one…`: **asks less**. Its steps no longer pass through the router's own state. That case is [an open bug](bugs/first-gated-step-erases-second.md), with a test that is expected to fail.
- `a_name_can_be_used_again…`: stricter. It now always makes the harder case, in which the new node leads.
- `blind::a_stale_switch_closes_the_gate_under_any_leader`: **the test was wrong**. It asked as soon as spine1 was listed as stale. A slow `replay` makes it so before the trace starts, and it then reports past the question, so `safe` is right. With `replay` starved that failed 8 runs of 9, and each had asked before spine1's last report. It now waits for a change a second into the stall, and demands all that it did.

## The second readers' own changes, and the last fixes'

By reading only, on main up to 9b7ad682. Nothing was built or run.

- `blind::a_stale_switch_closes_the_gate_under_any_leader` (2408fb92): stricter, and the old one was wrong. The manual closes the gate only until the switch has reported past the question, which a slow `replay` could do. Now it can't, and `recorded: false` is demanded too. The scene differs: the question comes a second into the stall, with a timed change in the log.
- The promise check (3ff65e48): stricter. The load, its seed, its counts and its lies stay. Refusals and unsure dates are checked, each with a lie, and the scenes are new. The proxy acts as before unless a scene sets a limit.
- The lie about a watch (0c6886bc): as strict. It erases a step that a watch did see, and still fails the test if there is none or it isn't caught.
- `paging/world.rs`, `submit_expecting` (bb6721d5): stricter than just before, but still **asks less** than before 65ac5c20, which demanded `is_expected()`. Seven older calls now pass on `safe` too: `cases.rs` 211, `excuses.rs` 12 and 38, and `flaps.rs` 13, 69, 80 and 100. **Restored** for them. The newer calls have a helper of their own.
- `unless_it_hangs`, `paging/truth.rs`, `a_prefix_that_is_lost_everywhere_pages…`, `old_attempts.rs` and the nftables draws (bb6721d5): stricter.
- `rewind/tests/edits.rs` (bb6721d5): stricter. A change that is part of the edit may still leave a later step called unchecked. The first version didn't forbid that either.
- `tracking/history.rs` (bb6721d5): stricter. The old test is the same, with three more sorts of network. `known_issue_so_should_large_tables` took any panic with "seed ", and now takes only a vague date.
- `paging/leader.rs`, `cases.rs` and `world.rs` (566d2357): as strict. `follow` is split, and does the same in the same order. Each rack gains a port, which only the new tests name.
- 4c5feb7c: no existing test changed. It adds two, of which one is expected to fail.
- a6ec8907, bd220ece, 36d9cd6a, a66b3fd2, 259e76ef and 03cb3ed4 only add tests. The two `scene.py` that bd220ece moved or removed had no script beside them.
- The open scripts on faults (9b7ad682): as strict. They move to one folder, with the same assertions, and all four are still listed.

## The second session

Testers who hadn't written them read every changed test. Those that aren't named here were as strict or stricter.

- The three expected failures for derived filters, groups and management ports (c1df0237) now ask for `unknown`, where they asked for the exact path. Accepted: that is the ruling, and the old answer fails them.
- `a_resync_that_a_refused_report_has_overtaken…` (b525dc0c): **asked less**, since it lost the gate's `unknown`. **Restored**.
- `harmful_edits.rs` (4d662b53): **asked less**. It dropped seed 1017, and excused a `cuts off` whose `from` was new too. Both are **restored**. That seed passes by the looser oracle, and not by the fix.
- `the_gate_waits_until_a_resync…` (0b62b1b1): **asked less**, since the switch no longer reported after its resync. **Restored**.
- The tests that 9c17eb97 and 1bfee210 deleted by accident are **restored**.
- Three scripts on the limits of work gave way to Rust tests (3764dafc). Accepted, but two of those run with lowered or simulated limits.
- `main_job.rs` (85efd6f6): as strict. It once waited for a page that never came, probably since a busy agent's alert was already firing. It now goes by the alert's latest state. That cause wasn't shown.
- The simulation (eea52f35) withholds a second disk fault from a node that has emptied its log. As strict within the promised faults, but it doesn't ask why the log was emptied.
- Rows 6.4, 6.5, 6.7, 6.15 and 6.18 are restored, or are expected failures (6520b076, afa8a961). `bench` doesn't try unmodelled rules that lie only upstream.
- `so_it_has_a_lost_prefix_that_no_disk_knows_of` (a7e18bf7): **asked less**, since it no longer demanded an alert for each prefix. **Restored**, and the shared alert has a test of its own.
- The large import (2b5a9b0c): slightly looser, and accepted. Its 120 s now leave out the wait for a core, and it runs on one thread.

## Session 3

Model testers read the changed tests of each batch of fixes. Four asked less. The old scene of slow nodes is an expected failure again (db3f324e), and `stands_as_shown` compares sites (785f7024); neither restoration had a reader.
Two of the agent's were restored in session 4.

## Session 4

Model testers who hadn't written them read the changed tests. Those that aren't named here were as strict or stricter.

- The tests of a tunnel's inherited TOS and of a port's check of sources (3a4701f4, 96ce2a80): slightly looser, and accepted. The second pings first. A failed entry on a linked port now demands the opposite, which is the fix.
- `a_network_with_no_link_for_decap…` lacked a healthy case with `rp_filter`. **Added.**
- `so_it_could_what_a_new_acl_denies…` (c7895a2f): **asked less**, since a gate that refused all such routes would have passed. **Restored.**
- Two tests of filters in pieces (426cf076): **asked less.** One stays an expected failure. Firm route verdicts and the way round it are **restored**.
- `a_vouch_that_waits_in_a_gateway…` (f3d9f654): as strict, with 409 for 503.
- The expected failure of a gated replay failed for the wrong reason, and was replaced (d0fa3fb6). As strict, but its stall fell from 60 s to 15 s, so a slow machine could miss a regression.
- The assertion that a new tunnel end passes beside a blind switch is gone (a7c18005). Accepted: it demanded an unsafe pass.
- `a_client_that_has_run_through_a_restore_can_vouch` (1a8591aa) no longer covered a call with no header. **Restored.**
- Four tests became expected failures when their fixes were undone. Two of them now stop at their first failing case.
- `Scene::age` (8f58a018): a stricter end, but it no longer leaves a step by chance. All paging tests were run once with a step left, and only the one with [the open bug](bugs/expected-stop-pages-past-retention.md) failed.
- The promise check's lie of a wrong turn sent a witness out of `l9`. In one run the true witness went there already, so nothing was caught, and the test failed. It now takes `l8` then.
- **No second reader saw** the restorations, but for the last.
