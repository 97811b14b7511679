# The gate passed a shut under a static multipath route

- **Found by** the model tester `steward` (`gate-passes-shut-under-static-ecmp`).
- **It showed** as `safe` for shutting the far end of one next hop. Half the flows were then lost.
- **Cause.** The model leaves a link that is down out of a choice. Unless `ignore_routes_with_linkdown` is set, the kernel goes on using it, in both families.
- **Fix.** Each linked port of such a route has a premise for its state. A daemon's routes have none, nor have those by next-hop objects, which the kernel mends.
  The router declares these ports, and their far ends have a premise too while they are down. So the two reports of a real failure or repair break none, in either order.
- **Tests.** `crates/feeds/tests/feeds/multipath.rs`, and `the_gate_passes_no_shut_under_a_static_multipath_route` in the agent's `ports.rs`.
- **Cost.** A shut or an unshut by hand of either end is `unknown`, and one that is recorded leaves the whole router unmodelled until its agent or a new import has followed.
  An agent makes one more report, and a pass over its routes, when a port gains its first such route or loses its last. In a dump, FRR's static routes look like anyone's if they use no next-hop objects.
- **Left.** The premise outlasts a drain by hand until the agent sees that installed, unless the drain deletes it (`known_issue_a_shut_is_firm_once_the_link_has_been_drained_by_hand`). A claim about both a port and the routes would be a new stored format.
- **Open,** found by the model tester `glazier`, with no fix tried. A multipath route that was gated or written by hand has no premise until an agent sees it installed, so a shut under it still passes.
  And if each dump is imported against the last, a drained link's return to use is `unknown`, which this fix made. Each has an expected failure in `multipath.rs`.
