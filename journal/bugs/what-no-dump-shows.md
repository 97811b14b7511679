# Some of what a router does is in no dump

**Found by** an earlier review, which left these as stated limits.

**How it showed.** By reading: packets that the router drops are `delivered`.

**Fix.** [EOS's ACLs, a NIC's filters](filters-in-no-dump.md) and [exemptions from IPsec](ports-exempt-from-ipsec.md) are now read. These are still open:

| what | why |
|---|---|
| Replies and later packets of a flow | They turn on the router's table of connections, which changes with every flow. A header in the model has no such state, so no question can name such a packet |
| Bridging within a VLAN | It turns on what bridges have learned from traffic, and a header has no link-layer address |
| The mask on an IPsec policy's port | `ip xfrm policy` doesn't print it. An agent could ask the kernel, and doesn't |
| The kernel's checks for impossible sources | A dump has the router's addresses, so this could be told. It would give every router filters by source, and was not tried |

**Test.** `a_packet_from_the_routers_own_address_is_dropped` in `crates/feeds/tests/feeds/open_bugs.rs`, which is expected to fail. For the first three, the right answer and the wrong one have the same dumps and the same question, so no test can tell them apart.
