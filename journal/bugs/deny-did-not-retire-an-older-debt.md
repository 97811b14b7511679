# A route that denies didn't retire an address that had an outage

**Found by** the model tester `pages5` (find 9).

**How it showed.** A translation, or a fenced rack's route, was replaced by a `deny`. The safe withdrawals that followed paged for good.

**Cause.** Only the step that ended a delivery could give an address up, so an older debt stayed.

**Fix.** A deny in the place of the debt's own route ends it, unless the engine says that packets are still lost after that step. Then it pages on, and a waiver or an `expect` retires it.

**Test.** `a_route_that_denies_retires_what_had_an_outage_before` and `but_no_loss_that_still_stands` in `crates/faults/tests/tracking/paging/firewalls.rs`.

**Cost.** An audit of the denied prefixes in each sweep that has such a step, and a replay if they have a loss.
