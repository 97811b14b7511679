# A pending value hid a real loop

**Found by** the model tester `agent`.

**How it showed.** A routing daemon turned a route back while a gated change elsewhere was yet to be installed. Packets looped for three seconds, and `watch` had only `safe` verdicts.

**Cause.** Reports are judged on a cut that has the pending values, and nothing noticed that the network had taken them in another order.

**Fix.** The leader holds each timed report against the pending changes that it overlaps. If such a change's agent passes the report's time without confirming it, the report gets an `unchecked` line. That admits the gap, and doesn't find the loop. A failover within those milliseconds loses the line.

**Tests.** `crates/cluster/tests/fleet/pending.rs`.

**Not chosen.** Marking the report's stamp at once would also hit reports that follow a prompt install, and would stop their rewinds. Judging the report without the pending change needs rewinds that take an untimed step back, which wasn't tried.

**Cost.** One look-up for each timed report while anything is pending in a cluster with agents.
