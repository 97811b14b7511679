# After a restart, a route that fails over to a dropped next hop leaves its group (open)

- **Found by** the model tester `cooper`. f2343458 made it, by narrowing [an earlier fix](group-after-restart.md).
- **It showed** when a group had dropped one of two next hops, that link returned, the agent restarted, and the other link failed. The route was reported by its port until both were back. The cut has the router's ports, but a gated change of the group is judged without that route.
- **Cause.** The new agent doesn't know what an older group has dropped, so this looks like a failover to a port that the group never had (`Names::follow_links`).
- **No fix was tried.** It needs the gated value, which may no longer be retained.
- **Why f2343458 stays.** The old bug was worse: any failover after a restart rewrote the group.
- **Workaround.** Gate the group and its routes again.
- **Test.** `known_issue_a_failover_to_a_next_hop_that_an_inherited_group_has_dropped_goes_by_it`.
