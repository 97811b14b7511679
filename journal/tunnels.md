# Tunnels, rewrites and leaks

All figures are from a 32-core machine that was busy with other builds and runs.

## The problem

Everything else rests on one fact: a packet keeps its destination, so a class of destinations can be judged alone, and a
shard needs only its own range. A VXLAN tunnel, a NAT rule or a route leak breaks that. A tenant's packet crosses the spines
by the routes for a tunnel end, which another shard owns, and one change to those routes touches every tenant behind it.

## The definition

| question | options | chosen, and why |
|---|---|---|
| The outer header | Constant, or with fields copied from the inner one | Constant. A tunnel is then one concrete packet whatever rides in it, and is walked once. Copied DSCP and hashed source ports are lost |
| Endless encapsulation | Decide it as for a pushdown system, or bound the stack | A fifth outer header is a loop. The states stay finite, so the checker stays plain |
| Where a loop is `on` | Every step of the cycle, or only those at its lowest depth | The lowest. With every step, each underlay reroute beneath a standing overlay loop would be a new loop |
| A leak into a VRF with no route | Always a dead end, or only after a link | Only after a link, as for a plain missing route. The state inside a switch has to record that |

The checker got the definition first, as explicit stacks. The engine was then written against it.

## In the engine

The exact walk follows rewrites. The rest is about not walking: an underlay change is cleared for all tenants when each
tunnel over it keeps its ends. One second of the `overlay` wave at scale 0.05, engine alone, with no wrong verdict:

| version | narrow changes a second |
|---|---|
| Every tenant class walks the underlay hop by hop | 3,720 |
| A tunnel is abridged to its ends, once | 6,665 |
| Whether a tunnel's header passes a list is remembered; tenant classes skip the sketch | 11,889 |
| `larkspur`, for comparison | 14,005 |

At full size the same job didn't end in its 130 s under that load, for either workload, so there is no figure from it.

Timing each sort of step then showed that a tenant's route cost ten times any other, all in the exact core: it built sets
for the lists at both racks, although a packet with one path can't be inconsistent whatever they deny. A class in which
every switch upstream of the change has one sound path is now cleared with no sets. Five seconds of the wave at scale 0.2,
in thread time on a busy machine:

| version | a safe tenant route, median | all 24,896 of them |
|---|---|---|
| The exact core (three seconds, scaled) | 586 µs | 12.6 s |
| One path, unless a switch has any filter that redirects | 334 µs | 7.4 s |
| One path, unless such a filter meets the class | 43 µs | 1.3 s |

The first try cleared only 15% of them, because most busy racks have a redirect for some other prefix. A route with
several tunnel ends still goes to the core.

Classes under a rewrite don't join families. [Overlays](overlays.md) has what later took the place of the test for one path.

## Broad steps

At full size the wave had a p99 of 263 ms, and a longest broad change of 713 ms. The guess was that a port or a group looked at every tunnel
end, and needed an index of the ends that pass each switch. Timing single shards showed that this look takes 7 ms, and that shards
with no tenants at all were slower.

A tunnel end is delivered past no fence, and a few lists deny inside the fence for every destination. So each end was a misfit of its rack's chart, and
got a sketch on every broad step. Its veils were found again each time too, since only 256 addresses' were kept and a shard has 660.

| mean thread time, on a busy machine | a shard of tunnel ends, before | after | the shard with all tenants, before | after |
|---|---|---|---|---|
| A group | 52 ms | 5.1 ms | 39 ms | 18 ms |
| A wide deny is lifted | 113 ms | 2.8 ms | 84 ms | 29 ms |
| A port goes down beside a parallel one | 0.1 ms | 0.1 ms | 7.0 ms | 0.13 ms |
| A wide deny at an edge | 0.01 ms | 0.02 ms | 4.1 ms | 0.42 ms |

- A change of ports or groups is now cleared for a misfit as a change of its route was: by the spokes that came and went. The first version also cleared a
  switch whose fan stayed the same. The random comparison refuted that at seed 14: on a cycle, a parallel port is a new step.
- A filter whose matches lie outside the fence can't bear on a veil.
- Veils are kept for all ends. Finding them with the exact test alone made the first broad step take 456 ms. With the quick test first it took 67 ms, and
  loading now does it.
- A step that disturbs no switch gets no second pass, and a hurried replica leaves the look at all ends to its partner.

`hopcheck bench overlay --seconds 15 --recheck 0` then ran four times, never on an idle machine, and with no wrong answer. The first had only a part of this work.

| seed | load average | p99 | longest broad change | p99 of the acknowledgement alone |
|---|---|---|---|---|
| 1 | about 100 | 535 ms | 605 ms | 68 ms |
| 1 | 145 | 193 ms | 262 ms | 93 ms |
| 1 | 23 to 32 | 16 ms | 99 ms | 7.1 ms |
| 1826 | 41 | 119 ms | 238 ms | 22 ms |

The index wasn't built. It would save about 10 of the 18 ms, and would have to follow every change to the underlay's routes.
[Overlays](overlays.md) goes on from here.

## What rewrites cost a network without any

[The engine with that support compiled out](../experiments/no-rewrites) ran in turn with the real one, on eight seeds of 10 s of each wave at scale 0.3. The
table has the ratio of their thread times, as the median and the range. The load average was over 100, so single pairs differ by more than the
effect. The patch leaves the stack's number in each vertex of the exact core, and the cluster's own checks weren't measured.

| workload | narrow changes | broad changes | all |
|---|---|---|---|
| `larkspur` | 1.04 (0.93 to 1.11) | 1.01 (0.92 to 1.08) | 1.04 |
| `mesh` | 1.02 (0.90 to 1.07) | 1.05 (0.91 to 1.14) | 1.02 |
| `peer` | 0.97 (0.82 to 1.09) | 0.97 (0.86 to 1.05) | 0.98 |

## Across shards

| option | cost | |
|---|---|---|
| A shard asks the owner of the tunnel end during a verdict | A round trip inside the verdict, and a shard is no longer a function of the log | Not built |
| The operator declares the tunnel ends | One more thing to set, and a wrong list means a wrong verdict or a refusal | Not built |
| Each shard subscribes to what it needs | The leader must track subscriptions through moves, failovers and rewinds | Not built |
| A shard mirrors what its rewrites name; the leader sends changes to any named range to all shards | Those changes are judged everywhere, and a new target stalls a shard while it fetches | Chosen |

Tunnel ends are few and seldom new, and the leader's list of targets follows from the log alone.

## Bugs that the random comparison found

| seed | bug |
|---|---|
| 926 | Abridging lost the `on` step of a rewrite that both encapsulates and names ports |
| 1311 | An abridged tunnel took the end of its own rewrite's fan for a decapsulation |
| 1317 | The guards of a leak hid filters from the classes inside it |
| 1373 | A shard mirrored ranges that only it knew as targets, so the leader never sent it their changes |

Two of the four were in the abridgement. After the fixes, 10,000
seeds with rewrites agreed, on one shard and on many, and so did about 38 simulated clusters with tunnels and faults.

## Reference

The details that the manual leaves out, as of 413c3f24.

### The definition

A packet has a **stack** of headers. It starts with one, and filters and routes see only the outermost. Its **state** is
(switch, arrival, stack), where the arrival is a port, none, or **inside**: the switch has just rewritten the packet.
Being inside before the packet has crossed any link is another state than being inside after it has.

When a rewrite acts, these happen in order:

1. `decap` takes off the outermost header. If that is the only one, the packet was meant for the tunnel end itself, and it
   is **delivered** instead.
2. `lookup` and `set` change the header that is now outermost.
3. `encap` puts on an outer header, with a path for each one listed. A packet carries at most 4 outer headers. A path that
   would put on a fifth **loops**: that is encapsulation without end.
4. With `ports` or `group`, the packet leaves as by that plain action, and the `out` filters see its new outermost header.
   Otherwise it goes to the state (switch, inside, new stack).

In a state that is inside, `in` filters aren't consulted, and the longest route acts. The packet has no arrival port there,
so it may leave by the port that it came in on, even on a switch with `"u_turns": false`.
To filter it, send it over a link from the switch to itself, [as `import` does](../docs/import-reference.md#out-of-a-tunnel).

`deliver` and edge ports deliver a packet whatever its stack, since a tunnel may end on a host or in another network.

A path loops when it comes to a state a second time. So a packet that passes a switch twice under different headers doesn't
loop, and two VRFs that leak a prefix to each other do.

### Findings

Every finding keeps its definition, and its header h is the one that the packet **starts** with. A tenant's packet that is
lost on a spine is a black hole `at` that spine for the tenant's header. There is one more row:

| kind | finding | holds when |
|---|---|---|
| `loop` | on (switch, inside, h) | from some start, h reaches a cycle of states that holds a step to (switch, inside), or a rewrite on the switch that would put on a fifth outer header |

- A step of a cycle, by a port or inside, counts for `on` only if the stack gets no lower anywhere on that cycle than it is
  before the step. So a loop between tunnel ends is `on` the switches that encapsulate, and rerouting the underlay
  beneath it makes no new loop. A loop within a tunnel is `on` the underlay's ports.
- `expect` and an intent's `match` select by the starting header too.
- Going inside isn't crossing a link, so a leak into a VRF with no route is a `dead end` only if the packet crossed one earlier.
- For `pass` and `avoid`, a path visits the switches that it crosses inside a tunnel.
- `spread` counts the distinct ports by which the packet leaves the switch, after all of that switch's rewrites. It holds
  only if no path is delivered there, or denied there by an action.

### Witnesses

A hop whose stack is anything but the starting header alone has `headers`, the stack on arrival, outermost first. A state
that is inside is a hop of its own: its `in` is null, and so is the `out` of the hop before it.

```json
{"end": "no_route", "hops": [
  {"switch": "leaf1", "seq": 4, "in": "h1", "out": null, "rule": "route 192.168.2.0/24"},
  {"switch": "leaf1", "seq": 4, "in": null, "out": "up1", "rule": "route 0.0.0.0/0", "headers": [
    {"vrf": "default", "dst": "10.255.0.2", "src": "10.255.0.1", "proto": 17, "sport": 0, "dport": 4789, "dscp": 0},
    {"vrf": "red", "dst": "192.168.2.0", "src": "0.0.0.0", "proto": 0, "sport": 0, "dport": 0, "dscp": 0}]},
  {"switch": "spine1", "seq": 9, "in": "d1", "out": null, "rule": null, "headers": [
    {"vrf": "default", "dst": "10.255.0.2", "src": "10.255.0.1", "proto": 17, "sport": 0, "dport": 4789, "dscp": 0},
    {"vrf": "red", "dst": "192.168.2.0", "src": "0.0.0.0", "proto": 0, "sport": 0, "dport": 0, "dscp": 0}]}]}
```

In plain text, a line that begins with `now` gives the stack wherever it has changed. A path that loops by encapsulation ends at the hop that would put on the fifth header.

### On a cluster

Nothing needs setting up. A shard **mirrors** the tables for the destinations that its rewrites send packets to, and so
follows its own packets to their ends without asking another shard. A change to a route for such a destination goes to
every shard, and the gate treats it as conflicting with any other change.

| when | what it costs |
|---|---|
| A rule names a tunnel end, NAT address or leaked prefix that no rule of its shard has named before | that shard's verdicts wait while it fetches those tables from a log node. With timed changes it is built again instead, so that it can still rewind |
| Tunnel ends have routes on every switch | each shard that holds tenant routes holds all of those routes too |
| A group or a port changes where a switch leads | each shard with tenants holds its tunnel ends against the marks, for a few microseconds each |
| A default route is leaked into another VRF | each shard that holds the leak holds that whole VRF too |
| A late report comes to a shard with rewrites | it takes back and judges again all of its steps since then, not only the related ones |
