# The agent's comparison undid route changes

- **Found by** a model tester (`feeds`: `comparison-undoes-changes`).
- **It showed** with default settings: routes that came during the comparison were reported, and then reported as deleted. `trace` said `delivered` while pings failed.
- **Cause.** The messages were applied, and the older dump then replaced their outcome. By reading the kernel: its IPv6 dump starts again after a change and skips by count, so after a deletion it can lack a route that never changed.
- **Fix.** The agent asks each netlink socket for a receipt before and after a reading, so it knows exactly which messages came meanwhile. Those have the last word on their prefixes. IPv6 routes that such a dump lacks are kept until a quiet reading (`observer/reading.rs`).
- **Tests.** `agent::readings::a_comparison_undoes_no_route_that_changes_while_it_reads`, and `agent::main_job::under_route_churn_and_a_failover_traces_agree_with_pings_and_a_loop_is_caught`.
- **Cost.** Two more netlink round trips for each socket and reading.
