# A route left its group when one of its links failed

- **Found by** the model tester `splicer`.
- **It showed** as a `set_group` to the dead port alone, which the gate recorded, since no route went by the group any more.
- **Cause.** A route counted as going by a group only with exactly its ports, and a router takes dead next hops out of its routes.
- **Fix.** Ports that are down don't count (`goes_by` in `agent/src/names.rs`).
- **Test.** `a_route_stays_by_its_group_while_it_lacks_only_ports_that_are_down`.
- **Cost.** None. A route that lacks a port which is up is still recorded by its ports.
