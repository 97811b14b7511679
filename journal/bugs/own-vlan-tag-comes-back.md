# A switch's own VLAN tag was forgotten when the frame came back to it

- **Found by** the model tester `joiner` (`ovs-second-tag-on-return`).
- **It showed** as `delivered` for a frame that got a second tag, and then missed a flow for IP.
- **Cause.** Frames from links counted as tagged only if another switch pushes tags. So it was with `pkt_mark`.
- **Fix.** A switch's own count too, on the links that are in a cycle.
- **Test.** `a_switchs_own_vlan_tag_comes_back_by_a_second_link` in `crates/feeds/tests/feeds/openflow.rs`.
- **Cost.** On a switch in a cycle, a push that isn't limited to edge ports is unmodelled for what comes by those links.
