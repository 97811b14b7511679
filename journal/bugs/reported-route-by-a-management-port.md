# A report of a route out of a management port was `safe`

**Found by** an earlier review.

**How it showed.** A `set_route` to `eth0` that was submitted as a report, or given to `check`, counted as a delivery. The gate [refuses one](management-port-by-group-or-pipeline.md), and `import` and the agent never write one.

**Cause.** A management port is an edge port. Its role is in the switch's declared interfaces, which the engine and the oracle don't read.

**Fix.** `import` and the agent write a [premise](tables-worked-out-from-a-dump.md) that no further route leaves by it, itself or by a group. Such a report is `unknown`, and pages as an unmodelled rule while it stands.

**Tried.** On paper only. A refusal would make the switch blind for telling the truth. If the leader rewrote the route, the report's repeat would no longer match what is stored. If the engine read the roles, that would
break the promise that `set_interfaces` changes no verdict.

A filter that forwards to such a port is held against the same premise. Those that a dump has, for policy routing, get premises that admit them.

**Still open.** A route on a switch that has no premise: after a `clear` by hand, or in a base that was written by hand. The gate refuses both. There, only `set_interfaces` tells the port from any other edge port, and
the promise that it changes no verdict forbids reading it. A premise that outlasted a `clear` was weighed on paper: an agent's resync could then never end one that it no longer knows, and stored logs would replay to other tables than their checkpoints hold.

**Tried, for that.** A port's state outlasts a `clear`, so `import` marked management ports as down, and delivered their subnets at the switch. The route then ended in `no_live_port`. But so did sound ones: a route or filter by hand
to a host of that subnet, and a dump's own policy routing there. Those false black holes need no `clear`, so it was undone.

**Tests.** `by_hand.rs` in the tests of `feeds`, which has the open case too, and of the command.

**Cost.** That of premises.
