# A firewalled leaf paged while its uplinks were shut on purpose

**Found by** the model tester `fixes11` (find 3). Commit c227a4df caused it.

**How it showed.** A leaf that admits its rack only from its uplinks had those shut with an `expect`. Every switch then withdrew the rack, the leaf too. All verdicts were `safe`, but a critical page fired while the links were down.

**Cause.** The end of the leaf's claim turned the shut's pause into a fence, which fell at once since nothing denied the rack.

**Fix.** A pause outlasts its claim. The holds that an upgrade from 0.7.0 makes still turn into fences, so they have a mark of their own.

**Test.** `but_not_before_that_even_if_its_own_route_goes_too` in `crates/faults/tests/tracking/paging/firewalls.rs`.

**Cost.** That mark is stored as a retirement of length 253, which earlier builds take for one that never ends.

**Still open.** If the uplinks come back and no switch has the route again, not even the leaf, nothing pages. The needless page used to cover that. A pause falls only when the leaf would deliver the rack, and doesn't record which links it waits for. No fix was tried, for lack of time. The test is `known_issue_it_pages_after_the_shut_if_its_own_route_is_not_back_either`.
