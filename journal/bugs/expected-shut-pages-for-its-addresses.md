# An expected shut paged for its port's IPv6 addresses

**Found by** the model tester `agent`.

**How it showed.** A rack's port was shut through the gate, with an `expect` for its subnets. A critical page fired for the router's own two addresses there.

**Cause.** Linux removes them with the shut, and the agent reported that with no `expect`.

**Fix.** From when a shut is pending until a second after, the deletion of a route inside the port's subnets has the shut's `expect`, cut down to that route.

**Tests.** `crates/agent/src/reporter/tests/pending.rs`.

**Not chosen.** Copying the whole `expect` would excuse unrelated losses, and a blanket one would be refused for the agent's credential.

**Cost.** None.
