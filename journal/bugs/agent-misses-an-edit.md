# The agent learnt of an edit up to a minute late

**Found by** the model tester `feeds`.

**How it showed.** A new link's subnet was reported as leaving by an edge port, and paged as a loop. A port that an earlier agent had reported down stayed so after it was added.

**Cause.** The agent looked at the network only at a comparison, and only at its links.

**Fix.** The answer about interfaces says when the topology was edited. The agent then fetches the network, and also before it reports a new subnet on an edge port. It starts afresh if any of its own ports differs.

**Test.** `a_port_that_an_edit_has_linked_is_a_links_by_the_time_that_it_is_numbered`, `a_port_is_unknown_until_the_network_has_it_and_then_as_the_router_has_it` in `crates/hopcheck/tests/cli/agent/ports.rs`.

**Cost.** Each agent fetches the network once after an edit, and resyncs after an edit of its own edge ports. A new subnet on an edge port waits for one fetch. The answer has a new optional field, `edited`.
