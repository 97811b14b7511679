# Rules that do less than they say

Four more dumps got wrong definite answers. The readers took a rule to do what it spells. In the kernel and in `orchagent`, a rule
can also fail: a lookup misses, an operand is absent, or the rule is never installed. And some filters were in no dump that we read.

## nftables

Every expression that can set `NFT_BREAK` was listed from Linux 6.12's source. One function now gives the packets for which an
expression has a value, and its default is doubt. Before, the default was "all". A map is expanded in one place for every statement.

The source also showed these, which no report had:

- `flow add` ends its rule for every first packet.
- A member's own `limit` ends the rule that found it.
- `ct status dnat` is clear when NAT wrote what was already there.
- `tcp option X missing` holds for UDP.

The status word has bits that depend on whether any table has loaded NAT. They are kept as unknown bits, and a test with a few of those
is tried with each value. So `ct status == dnat` is exactly never, where doubting all whole-word comparisons would have been `unknown`.

Real packets, on 125 random pairs of routers, found two things that the reading had missed. nft puts a `reject`'s hidden condition at the
head of the rule, so it guards earlier statements too. And Linux 7.3 ends a rule at `ip6 flowlabel set`, for which 6.12's source has no
cause. Both are now in doubt. One early disagreement was the test's fault: it masqueraded all probes to a single port, where they clash.

## iptables

| option | outcome |
|---|---|
| Any legacy rule makes the router unmodelled | Not built. Every host with Docker would be `unknown` for all headers |
| A reader of its own, straight to chains | Not built. Hooks, priorities, tracking and NAT would be written twice, and legacy and nftables chains interleave |
| Translate to nftables's objects | Chosen. It also fills in the extensions that nft lists only by name |

Old releases of `iptables-save` don't say which backend they read. A table counts as nft's if the rules pair up, with the same
extensions. Otherwise both run, as they do in the kernel.

## IPsec

Clear text that meets a policy's template is dropped, so `denied` would be exact for a probe. But the same header may come out of the
tunnel, and a change that broke only those packets would be `safe`. So they are denied and in doubt. Only `block` is a plain deny.

## SONiC

No device was run. The 202012 branch refuses a short list of matches, whereas 202205 and later allow only their type's list, and egress ranges
and `L3V4V6` depend on the chip. A dump names neither release nor chip reliably. So what `orchagent` may refuse is in doubt, unless
STATE_DB says. Only a rule with no match, or a priority that is no number, is left out for certain.
