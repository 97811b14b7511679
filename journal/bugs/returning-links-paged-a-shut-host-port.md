# Links that came back paged a host port that was shut with them

**Found by** the model tester `pages7` (find 2), in a fix of the same day.

**How it showed.** One expected change shut a host port and the uplinks. The uplinks returned, and the rack was critical.

**Cause.** Every dead port's acceptance was tied to all the links that the step shut.

**Fix.** It is tied only to the links of its own switch, and to none if the step shut an edge port of that too. The model had copied the mistake, and has the new rule.

**Test.** `a_host_port_stays_shut_on_purpose_when_the_links_that_were_shut_with_it_return` in `crates/faults/tests/tracking/paging/expects.rs`.

**Cost.** After such a mixed shut, a route that isn't back is silent, as before today. Tying each fault to its route's own ports would mend that and find 11, and wasn't tried.
