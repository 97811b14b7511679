# Chains that drop ARP or neighbour discovery were ignored

**Found by** the model tester `feeds`.

**How it showed.** All forwarding by a port stopped, and the agent reported nothing.

**Cause.** `arp` tables and `input` and `output` chains were never read.

**Fix.** `linux/nft/discovery.rs` walks each port's questions and answers, in and out, through the chains of every hook. A port on which one may be dropped is unmodelled for that family. A firewall that admits them casts no doubt.

**Test.** Both in `crates/feeds/tests/feeds/discovery.rs`. The old test of a bridge's chains dropped ARP too, and expected the other direction to work, so its rule now names IP.

**Cost.** The ruleset is read four more times. In the random tests with real packets, whose neighbours are static, `unknown` rose from 24% to 27% (Linux), 23% to 28% (iptables) and 10% to 11% (nftables), with this round's other fixes.
