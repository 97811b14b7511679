# `ip -N route` lost its null routes

**Found by** the model tester `splicer`.

**How it showed.** `6 10.1.2.0/25` was dropped with no note, and its packets were `delivered`.

**Cause.** A line that began with a number was taken for an MPLS label's.

**Fix.** A number before a prefix is refused, with the advice to leave out `-N`. That flag also turns other names into numbers, so reading the type alone wouldn't make the dump right.

**Test.** `a_route_with_a_number_for_its_type_is_refused_and_a_label_is_not` in `crates/feeds/tests/feeds/odd_text.rs`.

**Cost.** Such a dump must be made again.
