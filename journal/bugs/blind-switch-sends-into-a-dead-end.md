# The gate made a dead end of a null route that a blind switch could use (half open)

- **Found by** the model tester `turnstile`.
- **It showed** as a recorded deletion of a null route, while the neighbour's refused report sent that prefix there. On the true tables it is `unsafe`.
- **Cause.** The packets were lost both before and after, so nothing counted as harm. But a dead end is a fault even where a `discard` is none.
- **Fix.** Packets that newly come to a dead end are harmed too (`engine/src/blind_senders.rs`).
- **Test.** `a_null_route_that_a_blind_switch_could_use_does_not_become_a_dead_end` in `cli/blind_senders.rs`.
- **Cost.** While a switch is blind, such a change within its reach needs an `expect`, or waits.
- **Open, and not tried.** The missing report may send the prefix out of the switch's own edge port too. If the null route then becomes `deny`, the gate records an inconsistency.
  The cluster has seen just what it sees without that report, so a fix would hold up every new denial within a blind switch's reach, even of addresses that nothing delivers
  (`known_issue_a_blind_switch_could_have_begun_to_deliver_what_was_lost_and_is_now_denied`).
