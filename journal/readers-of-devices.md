# Readers of devices: only what is known to be harmless is firm

Model testers ran 0.8.0's proxy against mocks of what vendors' models and OpenConfig's own tests allow, and its Linux reader against real packets.
They found two false `safe`s from gNMI, two from Linux, and several false black holes. Four older rows of the known issues had the same cause:
a reader listed what was bad, and took all else, or all that it wasn't sent, for harmless. No real switch has been tried. Vendors' behaviour comes from
`openconfig/public`, `openconfig/featureprofiles`, `aristanetworks/yang` (4.37.1F) and `nokia/srlinux-yang-models` (26.7).

## gNMI

**An empty table.** gNMI sends nothing both for a table with no routes and for one that the switch isn't set to stream.

| option | outcome |
|---|---|
| Doubt every empty VRF and family | The first plan. Every switch of an IPv4 network would have an unmodelled rule, so each change of a port would be `unknown`, and each audit incomplete |
| Doubt what the record had routes in | Misses an empty base, and forgets at the proxy's next start |
| **Doubt it if any switch of the network has a route there** | Chosen. It costs the proxy one question every 10 s, which stops at the first route. A table that no switch streams, and no base has, still looks unused |

`state-synced`, a first route, or a list of instances without that VRF ends the doubt. Deleting the last route doesn't bring it back, or that outage would be silent.

**Atomic prefixes.** OpenConfig's collector takes a short prefix to mean only the entries that are written, and the specification takes it to mean the whole table.
Marking each entry that is left out costs a pass for each notification. Instead, one entry under a prefix of `afts` or above is taken alone, since no switch can forward with one entry.
Any other that leaves an entry out ends the subscription. A switch that follows the specification is right again at the next reading, and any other stays unmodelled.

**Probes.** One every 1.25 s makes 48 calls a minute, where SR Linux allows 60. That adds 0.75 s to the default lag. Slowing down only once refused was rejected: it uses up the other clients' calls first.
A refusal by the server counts as an answer. The P4Runtime probe had the same missing deadline.

**Optional paths.** The proxy now asks for nine that a model may lack. Dropping them all at a refusal would lose subinterfaces for want of `global-decap-policy`, so each is tried alone.

**EOS's backups** have a premise if the group has `backup-active`. Giving one to every group was rejected, since a broken premise doubts the whole switch at each link failure.

## Stateful rules beside ECMP

| option | outcome |
|---|---|
| Doubt where the topology has a way round | Needs no routes, but doubts every primary and backup pair, and misses two borders that only the outside joins |
| The neighbour doubts its own multipath routes | The proposal of the rule would still be `safe`, and a neighbour with no agent would never doubt |
| **Each router declares what its ports share, and the stateful one doubts** | Chosen. `import`, the agent and `--propose` then agree |

The declaration is one covering prefix for each port and family. An agent widens it at once, and narrows it only when it next lowers everything: finding the exact one at each event is quadratic in a withdrawal.

Two guesses were wrong. Following any chain of two-link switches doubted an edge firewall in a fabric of two leaves, whose ways meet again.
And doubting both directions for all protocols left 34.4% of the random iptables probes unknown, where that test allows a third. UDP is never invalid for want of a reply, and a dropped first packet is dropped either way.

That missed single-path routes that differ by direction, a choice that is over two switches away, and a multipath route by hand. [A premise](stateful-rules.md) now covers those.

## Gateways

A learnt neighbour entry is held against the MAC addresses that the linked port declares. Declaring those of all a macvlan's siblings was quadratic, and an existing test of 50 caught it.
So a macvlan and its parent stand for each other only.

## A `ROLLBACK_ON_ERROR` batch

The plan was to keep translations' targets apart from leaks'. That is a second stored set, which would still never shrink. Both wrong answers came only from giving up the exact pass at two million rules, so that limit is gone.
The pass runs only for such a batch, and only if some rewrite has ever led to its prefixes. If it outlasts the proxy's deadline, the batch gets `UNAVAILABLE`.

With 2.1 million routes, a leak and a translation into it, 0.8.0 passed a batch whose two routes one packet meets. Now that is refused, in 0.41 s on an unoptimised build and busy cores.
The proxy's first batch there took 11.7 s, against 3.8 s with 0.8.0's release build. We didn't find out why. No test in the repository has that size.

## Traps

`acl_trap` is a `deny`. With that alone, the usual traps for expired TTLs, ARP, LACP and neighbour discovery would leave every SAI switch unmodelled, since the header lacks their fields. So those entries are read as picking no routed packet.

## Forged sources

Writing the kernel's checks as filters would break every `reach` intent that names no source, and as unmodelled rules they would make every verdict `unknown`. So only a question that names such a source is in doubt.
A change could still be `unsafe`, and page, for an intent about such packets. Now the engine and the checker ask the same question as `intents`, and only once they have a witness, since it reads every switch's interfaces.
An unexpected finding is then `suspected`, and audits list none. Not watching such an intent at all was simpler, but gives `safe` where the packet meets no router that drops it.

## What has no fix

- **`--fpm-vty none`.** FPM has no end mark. A zebra that has sent all, and one that sleeps on a lock with routes that it never put in the kernel, send the same bytes and leave the same kernel.
  Only asking zebra tells them apart, and the option turns just that off. Doubting for ever would make the option useless.
- **A switch's credential is believed.** A rack's real new /24 and a false claim to it are the same line from the same credential. The cluster has no other source for who owns an address,
  and refusing all such lines would refuse every new rack. The operator gave that trust with the credential.
- **A gated deny with no `ports` covers the router's own packets.** That is what its `ops` say. A sender that installs it for forwarded packets alone has installed another change, which only an agent can see, and then reports.
- **SAI's tags, admission, meters and registers.** Whether a frame is tagged, has the router's MAC address or exceeds a rate is a fact about traffic, and the same tables fit both answers.
  Doubting it would make every entry of every SAI switch `unknown`. A mapping can declare those tables `unmodelled`.
- **Deleting an entry that the proxy can't model.** Nobody knew what it delivered, so nothing is owed. Its deletion is `unknown`.
