# A step, an audit or a trace can take any time and memory

**Found by** earlier benchmarks (rows 3.1, 3.8 to 3.10 and 3.12 of the known bugs), and by the model testers `engine` and `clients` as leads. [Nested tunnels](recursive-tunnel.md) were the first case.

**How it showed.** One broad change held a shard for minutes. A chain of 2,000 NAT rules didn't end. Five switches that each set another field by the link that a packet came by
gave one header 8 million forms, and took all memory in `check`, `audit`, `trace` and `--from-scratch`. An edit with 50,000 new VRFs took minutes.

**Cause.** The only limit counted diagram steps, and began again for each class. The from-scratch checker had none. Two costs were quadratic by mistake:
each new VRF went through all the earlier ones, and the checker hashed a packet by its addresses alone.

**Fix.** The engine has one count for a step, an audit or a question (`engine/src/budget.rs`), and a bound on each graph. Once the count is spent, the exact core's sets are
exhausted and the `Pace` stops every search, so both use paths that were there. The step is applied whole and is `too_complex`, and an audit follows as for any such verdict.
An audit gives each VRF and family half of what is left, and goes over to single headers halfway through that. The checker has its own meter (`oracle/src/limits.rs`),
and a trace ends after 500,000 rewritten hops. A question about one header may now say that it can't tell, which clears no fault and ends no alert.

The budget was set by counts, which are in [the engine's page](../../docs/engine.md#the-budget). To find work that wasn't counted, it was cut to 10 million on the draws and incidents
that stick, and each step's processor time was read. Every step ended in under 6 s. Full-size incidents and `sdn_flows` showed two more: the search for cycles, and the reading of ACLs.

**Tests.** `compare/tests/budget.rs` runs out at random points of random networks: each verdict, audit, diff and header's answer is the checker's or says so. `cli/too_complex.rs`,
the last two of `compare/tests/bounds.rs`, and `a_probe_that_becomes_too_complex_clears_no_fault` with the test after it.

**Cost.** A step may still take minutes in a shard of millions of rules, and an audit up to 16 times that, since ordinary incidents need the room. Slow networks are as slow as they were. Where every rack of 1,280
leaks its tenants' default routes, the broadest changes may be `too_complex`, and so may the audit of 2,000 public NAT addresses there. `--from-scratch` gives up past about 2 GB. No format changed.

**Not done.** Two replicas' counts differ a little, with their caches. The same count on both would mean emptying the caches at every step, so `too_complex` is still stored before it is given.
Loading, and the upkeep of charts, aren't counted: no step was seen to spend half a second on upkeep. Row 3.9's pause of 16 s in a full-size timed wave wasn't run again, and is shorter than the budget allows.
