# Subnets that have owners

A model tried hopcheck as a network engineer would. A typo cut off a rack, and nothing paged: the border's default route "delivered" its packets to the ISP.
Drafted intents caught it, but someone had to draft them for each new rack.

## What is declared

| option | outcome |
|---|---|
| Derive owners from the interfaces that switches already declare | Needs no new operation. But it can't tell a subnet that was never announced from one that was just withdrawn, and a deleted address would end the intent just when it is needed |
| A third sort of local prefix, or a premise | Local prefixes excuse faults, so every reader would have to pass this sort over. A premise ends with a `clear` |
| **`set_owned`, which importers write and never delete** | Chosen. `import` sees all tables, and leaves out what is announced to nobody |

A step is held to the owners of both its sides. With only the earlier ones, a new owner's first route is unsafe. With only the later ones, a mistake in a move is hidden, since all deliveries at the old owner count as standing findings.

The drafts of `intents suggest` ask that a delivery has *passed* an owner. That misses an owner which sends a part of its subnet on to the ISP. So this asks where it ends, and leaves out only packets whose destination is translated.

Each subnet has its own id. With one for all, the first lost rack would be the audit's one witness, and would hide the second.

## What it costs

A declared intent keeps a [range](intents.md), which takes a pass over the network for each, and every broad step looks at each. We didn't try that for thousands of racks.
Instead a subnet is *exposed* only while some other switch has a rule that would deliver its packets. That is a fact about one switch's own rules, so only written rules are looked at, and ports' states don't count.
In a healthy fabric a border has a route for each rack, and nothing is exposed. Steps then skip all of it, and stay idle for the gate's plans and for rewinds.

The random comparison found one miss, at its 22nd seed: a tunnel's end delivers a bare packet, and the engine doesn't count it among the rewrites.

On a shard with rewrites every subnet counts as exposed, so overlays pay what declared intents cost.

## Uplinks

`spread` over all headers is always broken: links' subnets have one next hop, and unrouted addresses none. `uplinks` is `spread` for the owned subnets, so it follows new racks.
It leaves out headers with no port at all, or each lost rack would page a second time.

## Diffs

The sweeps that pick a diff's classes tell only whether anything is delivered. Teaching them where would need a mask for each deliverer.
So partial losses and moves are sought in every class of a small area, and in a large one only where a route was written.
