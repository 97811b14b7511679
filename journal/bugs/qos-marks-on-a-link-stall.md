# QoS marks on one link made a trivial reroute take a minute

**Found by** the model tester `engine2`.

**How it showed.** Three switches had one route each, and 600 filters that set the DSCP on a link.

**Cause.** Each filter's preimage was followed back through all the others, and forward again, so the sifter went through their intersections until its budget ran out.

**Fix.** A preimage inside the one that it came from is dropped. A filter on a link that matches what it makes gets its mark of every flaw at once, and not after three rounds.

**Not taken.** Widening such a filter's preimage to its whole prefix. The time was in following the filters forward.

**Tests.** In `crates/compare/tests/bulk.rs`: `a_reroute_beside_many_marks_on_a_link_is_judged`.

**Cost.** None. The work is the square of the filters until the search's budget ends, and the walk then judges the step. In a release build on busy cores, 300, 600 and 1,200 marks took 2.8, 7.0 and 6.8 s, and all were `safe`. So what is left is slowness.
