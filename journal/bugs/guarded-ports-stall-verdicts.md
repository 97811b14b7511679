# On a router with 40,000 guarded ports, small changes got no verdict for minutes

**Found by** the model tester `stalls`.

**How it showed.** 100 changes of three operations had no verdict in 100 s.

**Cause.** Three scans were quadratic in the ports that have filters of their own: for a graph's node, for a port's lists of filters, and for an unused ingress number.

**Fix.** A switch with many nodes has them hashed, and one with many lists has them indexed by port. Ingresses are numbered by a counter. The script's changes now take 3 s.

**Test.** `so_are_new_subscribers_among_many_ports_with_source_guards`, in `crates/compare/tests/bulk.rs`.

**Cost.** 16 bytes for each port of each list, on a switch with over 256 lists. A change that adds or removes a list still takes time in proportion to the ports.
