# Breaking the route to a NAT range was `safe`

**Found by** an earlier review, and reproduced by the model tester `known`.

**How it showed.** The service stopped, and `check` said `safe`.

**Cause.** An unmodelled rule counted only for the headers that it matched, not for those that it wrote.

**Fix.** Destination NAT to a range or a prefix also makes those destinations unmodelled at its switch.

**Test.** `the_targets_of_nat_to_a_range_are_in_doubt` in `crates/feeds/tests/feeds/settings.rs`.

**Cost.** Direct traffic to the range through that switch is `unknown` too.

**Still open.** The targets of NAT by a map with a random key aren't followed.
