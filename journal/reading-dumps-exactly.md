# Reading dumps exactly

All 16 dumps that were made from public bug reports were misread, most of them without a word. Each reader took the fields that it
knew and passed over the rest, and an unmodelled rule had only a header match.

## An unmodelled rule's place

| option | outcome |
|---|---|
| Subtract the higher rules in the importer | Not built. It can't express ports, and the result goes stale with every change of filters or routes |
| A new operation | Not built. A dozen matches on operations have a wildcard arm, and would have missed it silently |
| An optional hook on the same operation | Chosen. Its stored bytes extend the tag of the match's first field, so old logs read as they did |

Filters and routes were not enough as stages: a route must lose to longer ones, so `route` is a third. The random comparison now
makes the real rule any filter or route with that place.

## One pipeline for every format

nftables, `ip rule`, OpenFlow and SONiC's ACLs all became first-match chains with marks, and one walk turns those into filters.
A match that can't be read gives an entry in doubt, which is dropped if all beneath it agrees. So `limit ... accept` under a policy
of accept costs nothing.

A filter has only one of its two ports. For `iifname A oifname B`:

| option | outcome |
|---|---|
| Unmodelled, as before | 64 such rules on a zone firewall were all in doubt |
| Carry the arrival port in a made-up VRF | Not built. It adds starts that no packet has, and the agent can't add VRFs |
| Give `out` filters arrival ports | Not built. It changes every shortcut of the engine |
| Replace each leaving port by the prefixes routed to it | Chosen. That firewall with 1,000 scattered routes has 2,839 filters and no doubt. With 100,000 it is past the limit, and has 120 unmodelled rules |

The price is that a route change written by hand doesn't move those filters. Guarding that with an unmodelled rule would have made every
audit of such a network `unknown`, so a note says it instead. A policy that names only leaving ports stays in `out` filters.

With one masquerade on a leaf of the five-router lab, of 1,000 random host routes:

| masquerade on | `unknown` before | after |
|---|---|---|
| The hosts' port | 443 | 0 |
| One of two ECMP uplinks | 443 | 218. No action rewrites on one path only |

## What real packets showed

The reading of manuals was wrong, or silent, on these. Each came from the random test.

- IPv6 picks among routes of one metric by neighbour state, not by their order.
- Deleting a standard `ip rule` does nothing until some rule has been added. The same history decides whether IPv4's `local` and `main` are one table.
- IPv6's `fib daddr type` makes a whole lookup.
- A filter that denies must not hide an unmodelled route, which may be local or leave by another port.
- nft 1.0.6 drops `meta protocol ip` from its listing of a rule that ends in `reject with tcp reset`, or that it contradicts. Doubting every such reject would cost
  most firewalls their answers, so it is a stated limit, and the test draws no such rule.

The test also leaves out packets that come back to a router with nftables, since they are no longer a flow's first, and lets routers
take packets from their own addresses.

## Management ports

Counting a management default route as delivery hid the loss of a prefix. Losing only what arrives on data ports would be closer to a
real switch, but the switch's own packets would then make every address wanted, and every audit red. So such a route counts as none.

## Reference

The details that the manual leaves out, as of 413c3f24.

### Cabling

A cable links the bonds that its ports belong to, and its subinterfaces that have the same VLAN. On EOS only `config.txt` gives that, so without it their subnets decide, and they are unmodelled if those can't. A port or bond that leads to
several others, a bridge with several members, and a port that has a macvlan, is placed by its addresses instead. Addresses never
link a bridge that has a tunnel among its members. A neighbour with no dump is outside the network.

A port of the network that a switch's list of interfaces lacks is down. But if the switch has a live port that the network lacks, or has put the
port in a bond or bridge, a link may go on under another name, so what arrives by it is unmodelled. So is a route by a port that the network lacks.

A next hop is followed only to a switch that has its address. If a segment has a third switch, a gateway or a cabled switch with no dump, or a host that any folder's `neigh.json` lists, each
interface on it stays an edge port. It gets a further port for each neighbour that it routes to, such as `eth1 (to r2 eth1)`.

### Routes

| real rule | in the model |
|---|---|
| Several routes for a prefix | The lowest metric. From FRR, the one that it has installed, with the next hops that are `active` and `fib` |
| Several tables, `throw` routes, and `ip rule`s for all packets | One table. The first with any match decides, in the rules' order |
| An `ip rule` by address, port, protocol, DSCP, mark or `iif`, with `not`, `goto` or `suppress_prefixlength` | Filters that forward. A table that no rule names is left out |
| Forwarding that is off, and EOS's `routingDisabled` | What arrives is discarded, unless it is for the switch itself, or the port has `force_forwarding` |
| `rp_filter` | Filters that deny by source. On a port with no IPv4 address, loose is strict, as in the kernel |
| `disable_ipv6` | IPv6 that arrives by the port is denied |
| A Linux next hop flagged `dead` | Left out. A route with no other is passed over |
| One that is only `linkdown`, beside one that works | A port named `PORT (dead)`, which loses the packet, since the kernel goes on using it |
| Own addresses | `deliver`. If the `local` table is dumped and lacks a loopback's address, the other routes decide |
| A dormant port that has a carrier | Up, since the kernel routes by it |
| A connected subnet | Out of its port. On a link that is up, a subnet with spare addresses is `deliver`, behind the port's filters, and the neighbour's addresses go over the link |
| Loopback, link-local, broadcast and multicast destinations, MPLS labels, and cached or expired routes | Left out, since no IP packet is routed by them. OpenFlow's flows for such destinations are kept |
| `blackhole`, `unreachable`, `Null0`, aggregates, a route into a dummy device | `discard`. A VRF's closing `unreachable default` is no route |
| `prohibit` | `deny` |
| A Linux VRF with no default at all | A [lookup](../docs/tunnels.md) in the default VRF, where the kernel looks next. FRR's dumps don't show this |
| A route into a VRF device, or over a link into another VRF | A [lookup](../docs/tunnels.md) |
| An EVPN route; the switch's own tunnel address | VXLAN encapsulation, to the device's UDP port and into the VRF that the far end has for the VNI; `decap`. On Linux it has the device's `tos` and its lowest source port, a device that is down discards, and [filters see what comes out](../docs/import-reference.md#out-of-a-tunnel) |
| SONiC's groups, groups of groups, and neighbours | Their next hops |
| A route that SONiC's `orchagent` skips | Left out, so a shorter one acts. It has a next hop by `eth0`, `docker0`, `usb0` or a loopback. Or it has no gateway, and is link-local, or leads to `tun0`, a VRF's device or several ports |
| A route with a backup: EOS's `backupVias`, SONiC's `primary_nh_count` and `fallback_to_default_route` | Its primary next hops, with a [premise](../docs/import.md#changes-by-hand) that one of their ports is up |

| format | unmodelled |
|---|---|
| All | A next hop whose address the linked neighbour lacks, or several switches have. An unnumbered one that no cabling places. One of several whose far port is down, while this end has a carrier. A route with no gateway over a link. A route with a field that isn't known |
| Tunnels | MPLS, segment routing and other lightweight tunnels. GRE, IP in IP, WireGuard, `tun` and the like. VXLAN whose far end is only in the forwarding database, is down, has a `FAILED` neighbour entry or no forwarding entry on the device that its bridge picks, or has another VNI or UDP port, or whose forwarding entry has, or names a port that the route to that end doesn't take, or whose source address is gone. So too if its neighbour entry has a MAC address that neither the far device, its bridge nor a device that is up on top of those has, if both ends have one MAC address, or if the far device is in no bridge, beside a bridge with no member and no address |
| | A VXLAN device's `ttl` below 16, if the network has enough switches to use it up. A tunnel's packets at any switch whose rules tell them apart by source port, or by DSCP under `tos inherit` |
| Linux | A route by source prefix or TOS, by `lo`, or that the hardware refused. Routes of one metric that the kernel picks among by neighbour state: IPv6's, and IPv4's defaults. An XDP program. A `tc` filter with an action, and a qdisc that loses packets or isn't known |
| | A gateway that the neighbour's `arp_ignore` or `arp_filter` may keep it from answering for, or that has lost its `local` route there. One whose neighbour entry is `FAILED` or `INCOMPLETE`. One on a bridge with a member that is down, unless `neigh.json` and `fdb.json` place it on a live one. One with a static entry, unless the linked port has that MAC address, and a link-local address that was made from one. An IPv6 next hop from a port with no link-local address, or where either end may drop neighbour discovery |
| | An Ethernet port with `NOARP`, or `arp_ignore` at 8. A port's address that has lost its `local` route, and in IPv4 all that arrives by that port. IPv4 over a link whose port may ignore the neighbour's ARP, since the router has the asking address itself, or the route back to it, by any `ip rule`, fails `arp_filter` or `rp_filter`. A neighbour asks from its first address in the subnet. On an unnumbered link it asks only if it has an IPv4 route there with an IPv4 gateway or none, and from its port's first address, or else its loopback's. A tunnel's packets to a neighbour with `arp_ignore` at 2, unless the port has `arp_announce` or a daemon's routes. A bridge with a member that is up, and is locked, disabled or not yet forwarding. A `broadcast` route inside a subnet, or outside all |
| | A table that neither a VRF nor a dumped rule accounts for. What differs if a standard rule is only deleted, or if IPv4's `local` covers a route in `main`: that turns on whether a rule was ever added |
| FRR | A route that is queued, failed, out of sync, refused by the chip (`"offloaded": false`), or only one of selected and installed. One of the kernel's own that FRR hasn't selected, unless its ports are down. One that the kernel may put behind another entry, whose ports' states contradict it, or whose backup is marked `fib`. A next hop on a live port that is only one of `active` and `fib`. An `ip rule` whose table the dump lacks |
| EOS | A gateway in a VLAN that the cables between the two switches don't carry, by `config.txt`. A route that isn't programmed in hardware, or whose backup may be in use. A VRF that has ports, if the dump of routes lacks it |
| SONiC | A route that `orchagent` refuses or holds back, since the chip may keep an older one: a next hop isn't among the dump's neighbours (if it has any), all are down, or its fields clash. One by a gateway on `tun0`, or that FRR's dump beside it shows as refused or queued. The NAT, VNET, tunnel-route and SRv6 tables, each for the packets that its keys name. Class-based groups, fine-grained ECMP, standby mux ports, P4RT, and any APPL_DB table that isn't known |

Under its rule, an unmodelled route to gateways on linked ports goes over those links. Any other is `deliver`.

### Filters

ACLs, firewall rules and flows become [filters](../docs/formats.md#acls). They are read as they act on **a flow's first packet**: it is unicast, `ct state new` unless untracked, has no mark and no IPv6 routing header, and in TCP is a SYN.

| format | read | unmodelled |
|---|---|---|
| nftables | Chains from `ingress` to `egress`, and a bridge's for the traffic that is routed by it. Jumps, sets, ranges, masks, concatenations and verdict maps. Addresses, ports, protocol, DSCP, TCP flags, interfaces and `fib daddr type local` | Other matches, such as ICMP types, MAC addresses, other `fib` lookups and `iif` in `postrouting`. Limits, also on a set's members, and sets that packets fill. A name that may be a VRF's, a bond's or its member's. A chain whose device or flags nft doesn't list |
| | `ct state`, `status` and `mark`, `notrack`, marks, and setting a field. `snat`, `dnat`, `masquerade` and `redirect`. A map in any statement: a key that it lacks ends the rule | NAT to a range or a random port, unless the packet then leaves the network. `queue`, `dup`, `fwd`, `tproxy`. The status bits that nft has no name for. Chains of one priority whose order matters. Rules for a VXLAN tunnel's packets. `reject with tcp reset` in a rule for both families, since nft lists one for a single family alike |
| iptables | Both kinds, beside nftables. Addresses, ports, interfaces, TCP flags, `multiport`, `iprange`, `--ctstate`, `mark`, `connmark`, `dscp` and `addrtype LOCAL`. Verdicts, `MARK`, `CONNMARK`, `DSCP`, `NOTRACK` and NAT | Other extensions, such as `set`, `policy`, `physdev` and `icmp`. Nearly all of them, with `nft.json` alone |
| IPsec | Policies that block or pass, by address, protocol, port and mark | Packets that a policy encrypts, or takes only encrypted: they are shown as denied, as with the tunnel down. The ports that a hidden mask may add to an even one, such as 81 to 95 for 80, unless you write `80/65535` in the dump. `dir in`, other selectors, incoming policies after destination NAT, and those that `disable_policy` or `disable_xfrm` may lift |
| OpenFlow | `goto_table`, `resubmit`, registers and metadata, with `move`. Setting addresses, ports and DSCP. `output`, `LOCAL`, and groups, with their weights and live buckets | Matches on other fields. `NORMAL`, `CONTROLLER`, `IN_PORT`, floods, `ct`, `conjunction`, meters, action sets and tunnels. Unlike copies of a packet. Overlapping flows of one priority. A VLAN tag that is pushed where a flow of this switch, or over a link any switch, may have pushed one. Ports that `stp.txt` lists under one cut name, in different states. Also a group's address as a frame's source, and a `pkt_mark` that may have come over a link |
| SONiC | Ingress and egress ACLs that forward or drop, and `loopback_action` | Redirects, policers and other matches. An ACL on only some members of a VLAN or LAG. Tables on one port that disagree. Unless STATE_DB has its status, a rule that SONiC may refuse: one with a match or action that its table's type lacks, a bad value, or a table that can't be made |

A rule with an unknown match casts doubt only where its verdict differs from what follows it. Dormant tables and control-plane
ACLs have no say in forwarding. `input` and `output` chains count only for a VXLAN tunnel's packets, and for finding neighbours:
a port on which any chain or IPsec policy may drop ARP or IPv6's neighbour discovery is unmodelled for that family. A limit is taken to let those through.

A question can't name every packet that a Linux firewall tells apart. So these are unmodelled too:

| rule | for which packets |
|---|---|
| One that drops `established` or `related` packets, but not their flow's first | Those that it matches |
| A bridge's `forward` chain | Those that it may drop, from that bridge to its own subnets |
| Destination NAT that picks its target at random | Those to each target |
| NAT for arrivals by a link, to an address that isn't the router's own | Those that can first leave by a link untranslated. The kernel asks NAT's rules only at a flow's first pass |

An OpenFlow switch is transit, with `"u_turns": false`. Its last table becomes routes if it is a longest-prefix match. A select
group's share for a dead port with no `watch_port`, or for the port that the packet came in on, goes to `PORT (dead)`. Groups are worked out from
the ports' states in the dump.

A policy that tells only leaving ports apart becomes `out` filters, which know the router's own packets by their source address.
Some **filters are worked out from the routes**: for `iifname A oifname B`, source NAT onto a link, policy routing and `rp_filter`. A note
names those switches. [The agent](../docs/agent.md) and later dumps keep such filters right, and [a change by hand](../docs/import.md#changes-by-hand) may put them in doubt.
If that would make over 200,000 filters, the rules that name leaving ports are unmodelled instead. A policy that is too large even then is unmodelled as a whole.

### Out of a tunnel

No filter sees a packet that its own switch has just rewritten. So `import` gives each Linux router with a VXLAN device a link to itself, from `decap (out)` to `decap (in)`.
Its `decap` sends packets over that link, where they meet the rules and the `rp_filter` of their VRF's VXLAN device, bridge or VLAN. Witnesses show it as one more hop.

If a VRF has several of those, packets are unmodelled where they differ. One that is the gateway of bridged hosts doesn't count, if the VRF's EVPN routes use only others.

In a network that lacks the link, each such rule that may act is unmodelled for all the VRF's packets, and so is `rp_filter` on a bare VXLAN device.
Import again, or add the link for the agent with [`edit`](../docs/gate.md#topology-edits).
