# `rp_filter` put a healthy leaf with a bridged VNI in doubt

- **Found by** the model tester `splicer` (`loose-rp-filter-doubts-whole-evpn-leaf`).
- **It showed** as an unmodelled rule for all of IPv4 on a healthy EVPN leaf with systemd's `rp_filter=2`, or with a forward chain that drops by default.
- **Cause.** No filter sees a packet that its switch has just taken out of a tunnel, so each denying entry became a doubt, without the permits before it.
- **Fix.** `import` gives each Linux tunnel end a link to itself, and its `decap` sends packets over that. They arrive by a port, so the filters act on them exactly (`feeds/src/lower/decap.rs`). The model and the engine had such links already.
- **Considered**, on paper. Taking the permits out of the doubts makes traces firm, but a verdict speaks for all sources, and stays `unknown`. Doubting only the other ends' hosts trades an `unknown` for a wrong `delivered`.
- **Tests.** `a_bridge_that_checks_sources_…` and the four after it in `crates/feeds/tests/feeds/tunnels.rs`. With agents and real packets, `agent::ports::what_comes_out_of_a_bridged_tunnel_…`.
- **Cost.** One more link in such a network, and one more hop in a witness. An agent whose VRF has several VNIs, hosts on one of them and any filter lowers all its routes at each event. Not timed.
- **Left.** A network from an earlier `import`, or written by hand, lacks the link and keeps the doubts. The model has no VNI, so a packet that a neighbour routes into a VNI which this router only bridges is judged by the rules for the routed one.
