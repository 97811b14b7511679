# A link's failure waited for gated changes that had nothing to do with it

- **Found by** the model tester `rigger`. 89e4454f, the fix of [drain-plan-raises-phantom](drain-plan-raises-phantom.md), made it.
- **It showed** as a port that stayed up in the cut, so its fault didn't page. A shut and an unshut had been gated and not installed, and then some other change.
- **Cause.** The failure looks like the plan's first step. That was held back for any later gated change of the same packets, and a port's are all.
- **Fix.** It waits only for a change that may send packets to that port, or take another way from them. It never waits if a route of the router is left with no port that is up, since a plan drains a port first (`Awaited::spare`). While it waits, so does a group's loss of that next hop.
- **Tests.** `a_links_failure_waits_for_…` in `reporter/gated_tests/links.rs`.
- **Left.** If such a change is awaited and no route is stranded, the failure still looks just like the plan, and waits. Routes that went with the link are reported at once, but a neighbour with no agent may go on sending to it
  (`known_issue_a_links_failure_is_reported_although_a_route_to_it_is_awaited`). No fix was tried. The agent would have to take the later changes out of the cut and put them back, and a restart between would lose them.
- **Cost.** None is known. Nothing was measured.
