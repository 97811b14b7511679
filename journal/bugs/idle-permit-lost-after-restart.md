# An idle permit left the cut at the first installation after a restart

- **Found by** the model tester `envoy`'s random run of gated filters.
- **It showed** as a refused report, and a gated permit that was deleted for good when a wider deny was installed above it.
- **Cause.** The new agent had seen no gated change, so it reported without reading the record. At the agent's own priority the deny lay under the permit, which then seemed to be missing.
- **Fix.** An inherited filter with a priority above 0 shows that there is a controller, as a group does.
- **Test.** `an_agent_that_inherits_a_gated_filter_reads_the_record_before_it_reports`.
- **Cost.** Such an agent reports one change at a time from its start, as it did before the restart.
