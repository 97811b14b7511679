# An unmodelled rule missed what was routed over a shared segment

**Found by** the model tester `feeds`.

**How it showed.** A `tc` filter took all that arrived, and `trace` said `delivered`.

**Cause.** The rule named the port before the ports for each neighbour on its segment were made.

**Fix.** Lowering extends every such rule to those ports, which also mends XDP, ebtables and lossy qdiscs.

**Test.** `a_rule_on_a_shared_segment_meets_what_is_routed_over_it` in `crates/feeds/tests/feeds/ports.rs`.

**Cost.** None.
