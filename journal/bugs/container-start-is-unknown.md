# Each container that started on a router gave `unknown` verdicts

**Found by** the model tester `fabric`. The agent's gaps for states that go unseen made it.

**How it showed.** A `veth` that was put in a bridge set the rule for all headers, though no route or filter changed.

**Cause.** The kernel tells of the `veth` and of the bridge, which counted as several interfaces changing at once.

**Fix.** `observer/bystanders.rs`: an interface that is no port of the network, carries no other, and has no address or route but link-local ones, is no cause of its own.

**Test.** `agent::readings::a_container_that_joins_a_bridge_leaves_no_gap_and_two_ports_that_change_do`.

**Cost.** A pass over the routes in a reading that such an interface calls for. A container with a route of its own, or one that starts while several other things change, still makes a gap.

**The test raced.** It failed in about 2 runs of 100, when the kernel's late message of the bridge's lost carrier came after the test's marker route, which rightly makes a gap. It now waits for that state first.
