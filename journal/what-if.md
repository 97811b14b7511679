# What if

Dry runs called every redundant link unsafe, since no routing reacts in them. The ask: all 83,000 links and switches of full-size `larkspur` in two minutes, beside the wave.

## By failure, or by class

| option | outcome |
|---|---|
| Apply each failure to a snapshot, and take a diff | Not built. It is a broad step on every shard, 83,000 times |
| Clear a failure by its actions, if each keeps another port | Not built. In a Clos every way down is one port, so this clears no link between a spine and a pod or a pod and a rack. Whether an entry has another way shows only four hops upstream |
| **For each class, what lies on all delivering paths** | Chosen. These are post-dominators, with a set of headers on each. One pass over the engine's own graph answers for every failure |

That leaves 2.4 million classes, at some milliseconds each. Three things bring that down.

**Most ACLs can be left out.** If a packet is delivered from an entry, and no other path denies it, then no ACL touched any of its paths. The audit already lists the switches that deny what other paths deliver, so only those and the policy routes act in a *screening*.
It can only overstate, by packets that are denied everywhere. An outcome comes only from a walk with all filters, and one header nearly always bears a screening out.

**Classes that forward alike share a screening.** A class's hash is that of the one around it, with its own routes swapped in. Edge ports and groups' names are left out, so a host that has moved is like its new rack.

**Narrowing routes are weighed, and not walked.** We expected about one group for each rack, and got 182,324 at a tenth of full size: each host also has a few switches that keep a random part of their next hops.
Those routes are now left out of the hash. Each is held against the group's graph, usually by three next hops. Only if it alters what its switch needs is anything walked, and for a rack only that rack's entries.

On one thread of an unoptimised build, a tenth of full size then had 10,221 groups, and took 107 s on a busy machine.

**Full size misses the two minutes.** In one run of `scripts/measure-operators.sh BINARY whatif` on 32 quiet cores (a01a8677, seed 16918), it had not ended after 128 s, when the wave's cluster stopped. The wave's worst second had a p99 of 31 ms meanwhile.
The profile at a tenth is flat, with building the graphs on top. The one later change, which bears a screening out from three entries first, wasn't timed by itself.

## How it was checked

`crates/compare/tests/whatif.rs` really shuts each failure's ports in the from-scratch checker, on 550 seeded networks with filters, tunnels and faults. Each witness must show its outcome, no sampled header may show a graver one, and three shards must agree with one.
It found a false `survives` at seed 137: a port mask doesn't hash its length, so "no ports, and delivers" and "port 0, and doesn't" were the same bytes.

In an FRR fabric, all 12 shuts agreed: six with every link in use, and six with a weight and a dead link. One first seemed not to. The pings stayed lost, but cables remained, through another leaf, where BGP won't go. So `needs_new_routes` promises no route.

## What `unknown` means

A failure is unknown if it lies on a delivering path, and no path that meets no doubt avoids it. An unmodelled rule could also use a link that no modelled path does. To allow for that would make every failure unknown, so the answer only says that it is incomplete.

## Left

- A cluster shows a spinner, and no bar: its questions have no way to tell of progress.
- `mesh` and overlays have a group for nearly every class, and would take hours at full size.
- `unknown` and `loses_packets` have only fixed cases, and the random test checks the latter one way.
- The blast radius is counted from screenings, and isn't checked.
