# An outage behind source NAT or a DSCP mark pages nobody

**Found by** the model developer `bounds`, when a test of its own passed with the fix left out.

**How it showed.** A rack translated a host's source, and a spine discarded that source. The verdict was `unsafe`, but no alert fired.

**Cause.** Alerts and probes keep only the filters that match their headers, unless the ledger has rewrite targets. A rewrite that leaves the destination and VRF alone
has no target, so the filters for the rewritten header were dropped.

**Fix.** The sieve notices a rewrite that it lets through, and the tables are then read again whole (`faults/src/sieve.rs`).

**Test.** `a_loss_that_only_translated_sources_meet_pages_and_is_tracked`, in small and large tables.

**Cost.** Such headers take a second read of the tables in each round, with all filters, as any header does in a network with tunnels.
