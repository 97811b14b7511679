# The gate made a dead end of a null route that a blind switch could use

- **Found by** the model tester `turnstile`.
- **It showed** as a recorded deletion of a null route, while the neighbour's refused report sent that prefix there. On the true tables it is `unsafe`.
- **Cause.** The packets were lost both before and after, so nothing counted as harm. But a dead end is a fault even where a `discard` is none.
- **Fix.** Packets that newly come to a dead end are harmed too (`engine/src/blind_senders.rs`).
- **Test.** `a_null_route_that_a_blind_switch_could_use_does_not_become_a_dead_end` in `cli/blind_senders.rs`.
- **Cost.** While a switch is blind, such a change within its reach needs an `expect`, or waits.
- **Followed by** [blind-switch-delivers-what-was-lost](blind-switch-delivers-what-was-lost.md).
