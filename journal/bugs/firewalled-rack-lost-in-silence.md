# A rack that admits only its uplinks was lost in silence

**Found by** the model tester `pages5` (finds 1 and 8).

**How it showed.** A leaf permits HTTPS from its uplinks and denies the rest. When both spines dropped the rack its alert ended, and withdrawing it everywhere never paged.

**Cause.** Sweeps took a standing claim for a delivery unless a filter diverted it. This leaf denies its own packets, so the last delivery ends in another switch's step, which nominated nothing.

**Fix.** The claims of a switch with a port-bound permit and an unbound deny are nominated like rewritten addresses, and the engine says which step lost them. A header of each such loss is also followed through expected faults, since a class's usual header may be one that the firewall never let in.

**Not taken.** Nominating every claim of every switch with filters, which would be a second audit of most networks.

**Test.** The first three in `crates/faults/tests/tracking/paging/firewalls.rs`, and the judge's `so_it_is_beside_a_rack_that_admits_only_its_uplinks`.

**Cost.** After an unsafe step, a sweep audits those claims once more, and replays the ones with a loss. It wasn't measured at full size.
