# `rp_filter` puts a healthy leaf with a bridged VNI in doubt (open)

**Found by** the model tester `splicer` (`loose-rp-filter-doubts-whole-evpn-leaf`).

**How it showed.** With systemd's `rp_filter=2`, a healthy EVPN leaf has an unmodelled rule for all of IPv4. A forward chain that drops by default does the same. No answer is wrong.

**Cause.** No filter sees a packet that comes out of a tunnel, so each denying entry becomes a doubt, without the permits before it.

**Considered**, on paper only.

- Taking the permits out makes traces firm. But the sources that are really dropped stay in doubt, and a verdict speaks for all sources, so it stays `unknown`. It takes up to 32 rules for each route.
- Doubting only the other ends' hosts, as [for a bare VXLAN device](rp-filter-on-vxlan.md), makes verdicts firm. It also makes them wrong for every other source with no route back, which would trade an `unknown` for a wrong `delivered`.
- An exact answer needs filters that see a packet after `decap`.

**The way round it** is to turn `rp_filter` off, for `all` and for that bridge.

**Test.** `known_issue_a_bridge_that_checks_sources_…` in `crates/feeds/tests/feeds/open_bugs.rs`.
