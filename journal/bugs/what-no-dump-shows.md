# Some of what a router does is in no dump

**Found by** an earlier review, which left these as stated limits.

**How it showed.** By reading: packets that the router drops are `delivered`.

**Fix.** [EOS's ACLs, a NIC's filters](filters-in-no-dump.md) and [exemptions from IPsec](ports-exempt-from-ipsec.md) are now read, [an IPsec policy's mask](ipsec-mask-in-no-dump.md) is doubted, and IPVS's real servers are unmodelled like the targets of NAT to a range (`the_servers_that_ipvs_sends_packets_to_are_doubted`). These are still open:

| what | why |
|---|---|
| Replies and later packets of a flow | They turn on the router's table of connections, which changes with every flow. A header in the model has no such state, so no question can name such a packet |
| Bridging within a VLAN | It turns on what bridges have learned from traffic, and a header has no link-layer address |
| A firewall that wasn't dumped | A router with no rules and one whose rules weren't collected have the same files. To doubt both would make every import from routes alone `unknown` throughout |
| A `meta protocol` that contradicts its rule | Tried with nft 1.0.6: a chain had the rule with it and without. The two are alike in `nft list ruleset`, and in its JSON but for their handles, and `iptables-save` prints nothing. So no dump that is collected can tell. Only `nft --debug=netlink` shows the comparison, as bytecode, and no reader for that was built |
| NAT for a packet that comes back to a router | The kernel applies its rules on a flow's first pass only. A state of the model is a switch, a port and a header, with no past, so no rule or doubt can pick out the second pass. Tried, as an unmodelled rule beside each NAT for what arrives by a link. That ends the wrong answer, but a plain port forward behind a link became `unknown` too, so it was undone |
| The kernel's checks for impossible sources | Tried, as filters that deny each router's own addresses, added to the import of a healthy fabric of five switches. On all ports, its audit had two `inconsistent` faults: a packet with one spine's address passes by the other. On edge ports alone, the audit was clean, but a `reach` intent that names no source was broken. Tried again, as unmodelled rules on edge ports: of 14 `safe` changes between dumps of that fabric, 12 became `unknown`. The model would need a kind of header that nobody wants delivered |

**Tests.** Each row has one that is expected to fail: those for `meta protocol` and NAT in `packets/linux.rs`, and the others in `crates/feeds/tests/feeds/open_bugs.rs`.
