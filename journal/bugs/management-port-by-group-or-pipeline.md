# The gate passed routes out of a management port

- **Found by** model testers (`known`: `management-group`, `management-pipelined`; `gate`: `readded-management`).
- **It showed** for a route by way of a group, a route right behind the `set_interfaces`, and a switch that was removed and added again.
- **Cause.** The check saw only the ports that an operation names, ran only on joining the line, and forgot a switch's roles at an edit.
- **Fix.** `PortRoles` follows groups too, and edits leave it alone. The check runs again at the head of the line, and one that fails on joining waits for its switch's earlier changes.
- **Tests.** `gate_changes::a_route_may_not_leave_by_a_management_port_in_a_group`, `a_route_is_held_against_the_roles_that_the_changes_ahead_of_it_declare` and `gate_edits::a_switch_that_is_added_again_has_its_management_port`, in `cluster`.
- **Tried and dropped.** Copying a switch's groups for each change that is checked. A step of 60,000 groups then took minutes.
- **Cost.** The leader keeps every group. After a failover, a route to a group or an edge port holds up the gate until the roles have been read.
