# Next hops were followed though ARP or neighbour discovery couldn't find them

**Found by** the model tester `caller`. Each script showed `delivered` while every packet was lost.

**Cause.** Only some of what it takes to find a neighbour was checked.

| script | what is now held |
|---|---|
| `rp-filter-stops-arp`, `arp-filter-with-ip-rule`, `neighbours-address-on-loopback` | The asker's address must pass the router's checks of sources, by the merged tables (`lower/arp.rs`) |
| `ipv4-route-by-ipv6-gateway` | A port that may drop discovery is declared so, and IPv4's routes to IPv6 next hops over its link are unmodelled at either end |
| `ipsec-policy-blocks-discovery` | Discovery is held against IPsec's policies too |
| `port-without-link-local` | The sender needs a link-local address to ask from |
| `link-local-gateway-on-other-port` | An IPv6 next hop must be on the linked port itself |
| `static-neighbour-after-mac-change` | A port declares its MAC address if its link-local address was made from another |

**Tests.** In `crates/feeds/tests/feeds/gateways.rs`: `a_gateway_checks_the_source_…`, `an_ipv6_next_hop_needs_…` and `a_link_local_address_vouches_…`.

**Cost.** In the random tests with real packets, whose neighbours are static, `unknown` is 27% (Linux), 30% (iptables and IPsec, from 28%) and 11% (nftables). The sample dumps have no more unmodelled rules.

**Then** the model tester `lineman` found these. The first two were made by the fix.

| script | cause | fix | test |
|---|---|---|---|
| `vti-policy-doubts-all-ipv6` | A policy's mark and ICMP type were ignored | Discovery has no mark unless a rule may give it one, and has its own two types | `an_ipsec_policy_meets_discovery_only_…` |
| `second-address-doubts-link`, `shared-address-is-the-askers-first` | Any of the neighbour's addresses was taken for the asker's | A port with several declares those that it asks from | `a_neighbour_asks_from_its_first_address_in_the_subnet` |

**Left.** An `ip rule` for only some packets isn't asked for the route back, which an expected failure there shows. An IPsec policy that passes only the question or only the answer is taken to pass both.
