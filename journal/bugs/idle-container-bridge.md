# An idle `docker0` was a fault after an import

**Found by** the model tester `imports`.

**How it showed.** With containers on only one of two routers, `audit` listed a black hole at the other.

**Cause.** Only the agent declared such a bridge's subnet, and only if the network lacked the port. `import` makes it an edge port.

**Fix.** `import` declares it if no switch routes towards it, and the agent keeps that. Such a declaration also holds while the port is up.

**Not taken.** Going by the members alone. A bridge of `veth`s may be a LAN that others reach by a default route, so it must also have a container runtime's name.

**Tests.** `crates/feeds/tests/feeds/unused.rs`, and `an_agent_keeps_what_an_import_has_found_unused`.

**Cost.** It takes a new import. An agent can't see that the subnet is announced later, so its loss then pages only after a `delete_local` and the agent's restart.
