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

CPU time of `check` on `larkspur` at a tenth of full size, the load and 20,000 changes, in one run each on a busy machine:

| owners | seconds |
|---|---|
| None | 14.1 |
| 1,511 racks' prefixes, and the 32,008 hosts that have moved to another rack | 17.3 |
| Only the racks' prefixes, so the moved hosts stand as broken intents | 36.2 |

So the target of a tenth more is missed. We didn't split the load from the wave, or try a cluster or full size.
The last row at first got through 1,845 changes in 64 s, since each broad step walked every class of each exposed subnet. Two changes went in together: a step that only removes paths is passed over, and so is a class that no other switch delivers.
A step that adds a path still walks the rest. The proof could spare those where only one switch delivers.

The first live test had a right verdict and no page: the tracker's replay dropped operations that it didn't know. And a provider's link at first had an owner, so a second border's default route broke its intent.

On a shard with rewrites every subnet counts as exposed, so overlays pay what declared intents cost.

## Uplinks

`spread` over all headers is always broken: links' subnets have one next hop, and unrouted addresses none. `uplinks` is `spread` for the owned subnets, so it follows new racks.
It leaves out headers with no port at all, or each lost rack would page a second time.

## Diffs

The sweeps that pick a diff's classes tell only whether anything is delivered. Teaching them where would need a mask for each deliverer.
So partial losses and moves are sought in every class of a small area, and in a large one only where a route was written.

## Left

- The cost above, and a test in a live FRR fabric with a real Alertmanager.
- An agent with no import owns even the subnets that nobody announces, so those page if a default route takes them out.
- A subnet that `import` left out gains no owner when it is announced later under an agent.
