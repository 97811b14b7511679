# A null route moved other gNMI changes to a later time

**Found by** the model tester `proxy3`.

**How it showed.** A phantom loop was confirmed by a late finding.

**Cause.** A null route looks like one that waits for a part. Any new next hop then joined its change, and gave all of it its own timestamp.

**Fix.** A change waits for parts only while nothing in it is whole. Routes that still lack a part in the end are reported under their own timestamp. We did not accept only the parts that a route names, since a next hop may come before the group that names it.

**Test.** `a_new_next_hop_gives_its_timestamp_to_no_route_that_it_does_not_complete` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** A route that comes before its group, at the timestamp of a whole one, is unmodelled until the group comes.
