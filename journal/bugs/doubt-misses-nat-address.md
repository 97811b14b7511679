# A mapped address stayed `denied` after the route to its target had moved

**Found by** the tester `premise`, a model. The developer of the premises had found the case of `arp_filter`.

**How it showed.** The change was `unknown`, but `trace` firmly denied packets for an address that destination NAT maps to the moved prefix. With `arp_filter`, a route by hand to the neighbour raised no doubt.

**Cause.** A broken premise could doubt only packets to or from the route's own prefix.

**Fix.** A premise's subject may be another prefix. Each target of destination NAT gets one, and so does each neighbour on a port with `arp_filter`.

**Tests.** `a_mapped_address_is_in_doubt_…` and `arp_filter_is_in_doubt_…`, in `by_hand.rs` of `feeds`.

**Cost.** A premise for each of those. [Every shard](source-doubt-lost-across-shards.md) holds that switch's routes.

**Then** the model tester `sentry` found that beside a rule for two ports, an unrouted target that became the router's own by hand raised no doubt (`mapped-target-taken-by-hand`). Its premise was a copy of [one that admits a `deliver`](deliver-by-hand-passes.md). Where some packets meet a rule on every port, the router now has both kinds, and so has the target. Test: `a_mapped_address_is_in_doubt_once_the_router_takes_its_unrouted_target`.
