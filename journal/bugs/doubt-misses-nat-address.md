# A mapped address stayed `denied` after the route to its target had moved

**Found by** the tester `premise`, a model. The developer of the premises had found the case of `arp_filter`.

**How it showed.** The change was `unknown`, but `trace` firmly denied packets for an address that destination NAT maps to the moved prefix. With `arp_filter`, a route by hand to the neighbour raised no doubt.

**Cause.** A broken premise could doubt only packets to or from the route's own prefix.

**Fix.** A premise's subject may be another prefix. Each target of destination NAT gets one, and so does each neighbour on a port with `arp_filter`.

**Tests.** `a_mapped_address_is_in_doubt_…` and `arp_filter_is_in_doubt_…`, in `by_hand.rs` of `feeds`.

**Cost.** A premise for each of those. [Only the shards that hold the route](source-doubt-lost-across-shards.md) know that it is broken.

**Open** (`mapped-target-taken-by-hand`, found by the model tester `sentry`). Beside a rule for two ports, an unrouted target that becomes the router's own by hand raises no doubt, and `trace` says `denied`. Its premise is a copy of [one that admits a `deliver`](deliver-by-hand-passes.md). No fix has been tried. Test: `known_issue_a_mapped_address_is_in_doubt_once_the_router_takes_its_unrouted_target`.
