# An expected new switch paged

**Found by** the model tester `pages` (find 17).

**How it showed.** Its verdict was `expected`, and its missing routes fired as critical.

**Cause.** An `expect` was cut down to the rules that its step moved, and a new entry point moves none.

**Fix.** An edit that adds a switch, an edge port or a VRF moves all that its `expect` covers.

**Test.** `a_new_switch_that_is_expected_to_have_no_routes_is_silent` in `crates/faults/tests/tracking/paging/expects.rs`.

**Cost.** One more audit in the sweep after such an edit.
