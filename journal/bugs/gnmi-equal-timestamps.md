# Two states of a gNMI route with one timestamp became no change

**Found by** the model tester `proxy3`.

**How it showed.** On a switch whose timestamps have whole seconds, a loop of 400 ms was never reported.

**Cause.** The fix for the order of notifications merged all that had one timestamp.

**Fix.** A notification that gives a leaf another value than one of the same timestamp did begins the next change (`aft/written.rs`). Others are still merged, since a switch may send one state in parts.

**Test.** `two_states_of_a_route_may_have_one_timestamp` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** A switch that replaces an entry by a deletion and an update in two notifications is taken at its word.
