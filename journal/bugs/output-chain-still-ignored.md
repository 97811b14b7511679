# More of the output hook was passed over

**Found by** the model tester `connect4`.

**How it showed.** `trace` was firmly wrong about a router's own packets after a new DSCP, a rewrite in a chain of the type `filter`, or a mark that led to SNAT. The new test showed the same for `NOTRACK` before SNAT.

**Cause.** [The earlier fix](output-nat-passed-over.md) went by a chain's type, and counted only what the router's `ip rule`s read. It also tracked connections before every output chain.

**Fix.** Any output chain that does more than accept and drop is walked, with connection tracking at its real priority. A packet is unmodelled if any field is written, or if a test of an `ip rule` or a later hook comes out otherwise for it.

**Tests.** `crates/feeds/tests/feeds/own_packets.rs`.

**Cost.** Those packets are `unknown`. Forwarded ones stay firm.
