# A route left its group when one of its links failed

- **Found by** the model tester `splicer`.
- **It showed** as a `set_group` to the dead port alone, which the gate recorded, since no route went by the group any more.
- **Cause.** A route counted as going by a group only with exactly its ports, and a router takes dead next hops out of its routes.
- **Fix.** The group loses those ports too. The first fix ignored them, and made [another bug](group-keeps-dropped-next-hop.md).
- **Test.** `routes_stay_by_their_group_which_has_just_the_next_hops_that_the_router_has`.
- **Cost.** None. A route that lacks a port which is up is still recorded by its ports.
