# Routes in two VRFs were taken to commute

**Found by** the model tester `proxy`.

**How it showed.** A `ROLLBACK_ON_ERROR` batch with one prefix in two VRFs was gated as one step, and the switch passed through a black hole.

**Cause.** A packet that comes back from a firewall meets both routes.

**Fix.** Prefixes are compared without their VRFs.
**Left:** where another switch translates or tunnels, a packet can meet two routes with disjoint prefixes. Only the gate knows the rewrites' targets, so its answer to a wait would have to say so. Dry runs in both orders would cover two such routes, but not three.

**Tests.** `routes_for_one_prefix_in_two_vrfs_do_not_commute` in `batches.rs`, under `crates/hopcheck/tests/cli/proxy`.

**Cost.** Such a batch gets `UNIMPLEMENTED`, even where no packet changes its VRF.
