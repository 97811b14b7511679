# A filter by hand missed a LAN interface's ports for its neighbours

**Found by** the model tester `connect9` ([find 1](../finds/connect9/FINDS.md)).

**How it showed.** By reading, and then in the test: a deny for `core` didn't meet what crosses `core (to r2 core)`, as the real rule does.

**Cause.** Only lowering knew that those ports are one interface.

**Fix.** The gate, dry runs and plans refuse the filter and name a missing port. `check` calls it `unknown`.

**Test.** `a_filter_on_a_lan_must_name_the_ports_for_its_neighbours`.

**Cost.** The filter must list those ports. One that isn't gated is still taken as written.
