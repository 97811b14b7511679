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

Classes under a rewrite don't join families. That is the next thing to build: it is why a default route into a tunnel is slow.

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
