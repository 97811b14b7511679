# Routes in two VRFs were taken to commute

**Found by** the model tester `proxy`.

**How it showed.** A `ROLLBACK_ON_ERROR` batch with one prefix in two VRFs was gated as one step, and the switch passed through a black hole.

**Cause.** A packet that comes back from a firewall meets both routes.

**Fix.** Prefixes are compared without their VRFs.
**Left:** where another switch translates or tunnels, a packet can meet two routes with disjoint prefixes. Only the gate knows the rewrites' targets, so its answer to a wait would have to say so. Dry runs in both orders would cover two such routes, but not three.
We also weighed gating each update by itself. The proxy can't tell a wait for its own earlier update from one for another switch, so it would have to write the batch in parts, and roll back by itself, with entries whose meters it doesn't keep. To look for rewrites in all switches' tables would cost each batch a question about the whole network.

**Tests.** `routes_for_one_prefix_in_two_vrfs_do_not_commute` in `batches.rs`, under `crates/hopcheck/tests/cli/proxy`.

**Cost.** Such a batch gets `UNIMPLEMENTED`, even where no packet changes its VRF.
