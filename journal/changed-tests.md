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
