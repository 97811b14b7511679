# A gateway's neighbour entry in the state `noarp` was ignored

- **Found by** a model tester as a lead, and confirmed by the model developer `feeds`.
- **It showed** as `delivered` for pings that went to a wrong MAC address, after `ip neigh replace … nud noarp`.
- **Cause.** The agent took such an entry for the kernel's own, unless a daemon had set it. Plain `ip neigh` doesn't list it.
- **Fix.** It counts like a `permanent` one, unless it has the address of a port with `NOARP`. The dump to collect is `ip -j neigh show nud all`.
- **Tests.** `so_is_one_in_the_state_noarp` in the agent's `ports.rs`, and `a_noarp_entry_is_static_unless_a_daemon_or_the_kernel_has_made_it` in `crates/feeds/tests/feeds/gateways.rs`.
- **Cost.** A dump by the earlier command still lacks the entry.
