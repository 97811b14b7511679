# Open vSwitch's filters kept an old copy of a route

**Found by** the model tester `connect9` ([find 6](../finds/connect9/FINDS.md)).

**How it showed.** A route by hand was `safe`, while packets that an earlier table had marked were really dropped.

**Cause.** Packets that come to the routing table rewritten, or by a port of their own `select` group, are lowered into filters. Those had no premise about the routes.

**Fix.** Where such a filter rewrites, the whole table is claimed to stay as it is. Otherwise the routes inside that filter's prefix are.

**Test.** `a_route_by_hand_is_in_doubt_where_filters_have_a_copy_of_the_routes`, which failed first.

**Cost.** Those changes by hand are `unknown`, ECMP routes' among them. Two dumps still get a firm verdict.

**Left.** By reading, if no rewritten packet meets any route of the dump, nothing is claimed for them.
