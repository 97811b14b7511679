# A rewind missed that a route had broken a premise about other destinations

**Found by** a model, by reading.

**How it showed.** In a test, a late report got a firm loop through a switch whose handling of those packets had been in doubt at the time.

**Cause.** Rewinds take back only the routes in their scope, so they saw such doubts as they are now.

**Fix.** A shard notes when each began and ended, and reviews treat that span as a gap of the switch. What rests on it is `unchecked`.

**Weighed.** Taking those routes back would put every change of a router with `rp_filter` into every rewind.

**Test.** `a_rewind_is_not_sure_of_a_switch_while_a_route_had_broken_a_premise_about_other_packets` in `crates/truth/tests/time/gaps.rs`. It has one shard.

**Cost.** The gap is for all of the switch's packets.
