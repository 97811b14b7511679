# Two states of a gNMI route with one timestamp became no change

**Found by** the model tester `proxy3`.

**How it showed.** On a switch whose timestamps have whole seconds, a loop of 400 ms was never reported.

**Cause.** The fix for the order of notifications merged all that had one timestamp.

**Fix.** A notification that gives a leaf another value than one of the same timestamp did begins the next change (`aft/written.rs`). Others are still merged, since a switch may send one state in parts.

**Test.** `two_states_of_a_route_may_have_one_timestamp` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** A deletion and then an update are two states only if their timestamp is a multiple of 10 ms. At first they always were, which the model tester `time5` showed to be a false alarm (`a_deletion_and_an_update_at_one_instant_are_one_change`).
