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
