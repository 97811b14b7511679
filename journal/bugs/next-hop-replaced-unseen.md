# With `nexthop_compat_mode` at 0, a replaced next hop got no report

- **Found by** a model tester (`feeds`: `next-hop-replaced-unseen`).
- **It showed** as `delivered` by a next hop that had become a black hole.
- **Cause.** The agent counted on route messages that the kernel doesn't send in that mode, and didn't notice the mode change.
- **Fix.** The mode is polled. At 0, every route by a next-hop object is unmodelled.
- **Tests.** `agent::messages::routes_by_next_hop_objects_are_unmodelled_while_the_kernel_hides_their_changes`.
- **Cost.** None.
