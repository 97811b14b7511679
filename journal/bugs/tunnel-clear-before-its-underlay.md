# A tunnel was clear before the route to its end was installed

**Found by** the model tester `gate`.

**How it showed.** The routes to a new tunnel end were pending. The first tunnel there was undone and gated again, and was then clear at once. The tenant's traffic was lost.

**Cause.** A pending change kept the footprint that it had when it was placed. The routes' address wasn't a target yet, so only the first tunnel tied them to other destinations.

**Fix.** A step that brings a target, or has a switch followed, widens the pending changes that write there to every destination. A new leader does the same as it reads the steps.

**Tests.** `crates/cluster/tests/fleet/installs/overlaps.rs`.

**Not chosen.** Adding the targets to the tunnel's own footprint misses a plain route that leads into a standing tunnel.

**Cost.** Such a route holds up all later changes, as one that is gated after the tunnel always did.
