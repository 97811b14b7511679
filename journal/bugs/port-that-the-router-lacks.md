# The network's ports were taken for the router's

**Found by** the model tester `feeds`.

**How it showed.** A deleted uplink counted as up. What arrived by a renamed one passed no filter. What left by a new port was a false black hole.

**Cause.** Lowering looked only at the ports that the router had.

**Fix.** `lower/ports.rs` reconciles the two. A lost port is down. If a live port that the network lacks may be the same one, what arrives by the link is unmodelled. So is a route by a port that the network lacks.

**Test.** `a_port_that_is_gone_is_down_unless_it_may_have_another_name`, `what_leaves_by_a_port_that_the_network_lacks_is_unknown` in `crates/feeds/tests/feeds/ports.rs`.

**Cost.** `unknown` until the network is edited. A deleted link is `unknown`, not `unsafe`, while the router also has an unlisted live port.
