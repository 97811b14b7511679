# A reopened Linux port got back the routes that the kernel had flushed

**Found by** the model tester `connect9` ([find 13](../finds/connect9/FINDS.md)).

**How it showed.** With no agent, a gated shut and opening left a clean audit and a sure `trace`. The static route was gone.

**Cause.** The tables are then as before the shut, so no premise can be broken.

**Fix.** On Linux with static routes, a proposal that opens a port which was shut by hand is `unknown`, unless it sets or deletes each route that has only that port, outside its subnets.

**Test.** `a_reopening_must_say_what_becomes_of_the_static_routes`.

**Cost.** Such an opening is longer, even if the shut was never installed. `undo` is exempt for that reason.

**Left,** with nothing tried: the `undo` of a shut that was installed (`known_issue_the_undo_of_an_installed_shut_brings_no_static_route_back`), an opening that isn't gated, flushed IPv6 addresses, and static routes on a router with a daemon, with no links, or with `ignore_routes_with_linkdown`.
