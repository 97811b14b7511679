# A recursive route stayed put when the route to its next hop moved

**Found by** the model tester `connect9` ([find 5](../finds/connect9/FINDS.md)).

**How it showed.** After `import frr`, moving the route to a loopback was `safe`. The routes that resolve through it then looped.

**Cause.** The importer kept the resolved next hops, and dropped the recursive one.

**Fix.** Each recursive gateway gets a premise that its route stays as it is. It puts in doubt one prefix, which holds all the routes by that gateway. One for each route would be a million for a full table.

**Test.** `a_recursive_route_is_in_doubt_once_the_route_to_its_gateway_moves`, which failed first.

**Cost.** Such a change by hand is `unknown`, and every shard follows that switch's routes.

**Left.** The kernel's dumps don't show recursion, so `import linux` and the agent can't claim it.
