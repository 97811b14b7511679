# A group didn't take back a next hop that it had dropped under an earlier agent

- **Found by** the model tester `envoy`. 75740fe5, the fix of [group-keeps-dropped-next-hop](group-keeps-dropped-next-hop.md), made it.
- **It showed** after a link came back while no agent ran. The resync had the group without that next hop. The routes then left the group for good, so any gated change of it passed.
- **Cause.** The new agent took the old one's `set_group` for a step that the routes had yet to take. And it looked for the dropped ports only among those that were still down.
- **Fix.** An earlier agent's `set_group` ends the group's earlier values, and tells what was dropped (`Names::handle_reported`).
  A group that was gated before the changes that the agent reads may gain any port that all its inherited routes gain beside its own, and lose it again.
- **Tried.** a92a1080 also let such a port replace the group's own, so a failover rewrote the group. The model tester `glazier` found that (`a_failover_to_another_port_leaves_an_inherited_group_as_it_is`).
- **Not chosen.** The gated value could be sought further back in the history, but that has no bound and may not be retained. Undoing 75740fe5 would bring back a wrong cut in plain use.
- **Tests.** `a_group_takes_back_a_next_hop_that_it_dropped_under_an_earlier_agent`. `routes_that_return_to_an_inherited_groups_ports_go_by_it` guards the fix.
- **Cost.** After a restart, a next hop that is added by hand to all of such a group's routes is reported as a `set_group`. The cut still has just the router's ports, but a route that is then gated by the group is judged with that next hop too.
