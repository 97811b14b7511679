# Overlays: broad steps, and shapes that weren't tuned to

All times are from a 32-core machine at a load average of 30 to 200, where thread times moved by up to a factor of two. [Tunnels](tunnels.md)
has the definition and the first design.

## Why `overlay` missed its waits

It had a p99 of 45 ms. The guess was the look at every tunnel end in the shard of tenants. Timing every sort of step
in single shards (`experiments/broad-steps`, with `overlay`) showed other causes first:

| cause | where | cure |
|---|---|---|
| A wide filter inside the fence dropped every end's veils. The next group or port found them again, and a hurried replica couldn't leave that | All shards with ends | Veils follow the one switch that changed |
| Uplinks that came back sketched each end from all entries above a veil | The same | Only from those that can come to the change |
| Holding 660 ends against their charts wasn't paced | The same | It is, so a partner overtakes it |
| A default route listed all riders, only to mark digests that don't depend on them | Tenants | It doesn't |
| Every end was looked at, and every tenant family sketched | Tenants | Lists of the prefixes in use at the switch |

| mean / longest ms, seed 4411, 10 s | shard of tenants, before | after | a shard of ends, before | after |
|---|---|---|---|---|
| A group | 17 / 61 | 11 / 17 | 11 / 49 | 4.6 / 10 |
| A port comes up | 20 / 40 | 9.1 / 9.2 | 17 / 46 | 5.1 / 5.7 |
| A wide deny is lifted | 28 / 42 | 17 / 24 | 1.6 / 2.1 | 3.2 / 4.6 |
| All uplinks come back | 36 / 37 | 21 / 24 | 61 / 111 | 19 / 19 |
| A default route that loops | 11 / 28 | 1.6 / 1.8 | 0 | 0 |

The aim was 3 ms for every step, and it isn't reached. On other seeds a group at an aggregation switch takes 41 ms in the shard
of tenants, since nearly all 4,774 ends pass it, and one at a rack below a veil takes 30 ms in a shard of ends. A hurried
replica leaves both to its partner.

| to find the ends that pass a switch | cost | |
|---|---|---|
| An index by switch and action | 29 million entries, kept up through every underlay route | Not built |
| Charts for the mirrored prefixes | About 12 s more to build a replica, by what drawing takes now | Not built |
| Read the peers' routes at each step | About 1 ms at a rack, and no gain higher up | Chosen |

Next hops that lead on to the same doors need no walk. That was meant for the aggregation switches, but hardly fires on `overlay`. The likely
reason is that one of the next hops has an `out` list, and the test is for all of them at once.

The cuts were left alone. All tenants fall in one shard, which mirrors 29 million routes. Cutting it would copy those and repeat the look at the ends.

`hopcheck bench overlay --recheck 0` never had an idle machine. No answer was wrong or `unknown`. The first run had only a part of this work.

| seed | seconds | load average | p99 | p99 of the acknowledgement alone | longest broad change |
|---|---|---|---|---|---|
| 7301 | 15 | about 110 | 38 ms | 26 ms | 96 ms |
| 6127 | 20 | about 135 | 49 ms | 31 ms | 134 ms |
| 8812 | 30 | 69 to 35 | 14 ms | 8.5 ms | 75 ms |
| 4630 | 30 | 35 to 16 | 15 ms | 9.3 ms | 65 ms |

In each, the worst second was the first, with a p99 of 63 to 96 ms. That wasn't traced.

## Other shapes

`experiments/other-shapes/overlays.py` lays overlays on a fat tree. Each had a cliff. A run stops after 15 or 20 s, so the slow rows cover only their first few hundred changes.

| slowest change | before | after |
|---|---|---|
| One end, two ends, or a shared end | 270 to 520 ms | 18 to 29 ms |
| An end for each host | 275 ms | 91 ms |
| A leak to shared services | 4.2 s | 37 ms |
| Tunnels in tunnels | 3.9 s | 0.5 s |
| Default routes to gateways | 18 s, and a median of 0.46 ms | 0.4 s, and 0.02 ms |
| The same with NAT | 60 s, and 3.9 ms | 2.8 s, and 0.07 ms |
| A mark on every rack | No end in 120 s | 16 s |
| Default routes leaked into the underlay | 4.5 s, with 9 of 218 `too_complex` | 38 s, with none of 123 |

The last row trades a quick `unknown` for a slow answer. Its time goes to pieces that are null-routed, where only the whole network shows that nothing delivers them.

| option | |
|---|---|
| Teach sketches and charts to follow rewrites | Digests would depend on the underlay, and every argument about entries would need redoing. Not built |
| Sketch a leak's target once for all tenants | Mirrors have no charts, and without them most of these hosts are sketched one by one. Not built |
| Take a mark that no filter reads for `permit` | Every list's meaning would flip when a filter first reads the field, and witnesses would lack a hop. [Marks](#marks) has what was built |
| A walk without sets, from stand-ins for the switches that share a route | Chosen. It replaced the test for a single path, which was a case of it |

## Marks

A mark for any destination made every class a rider of every broad step, walked from every rack under two stacks. Further into
the trace than the 16 s above, a wide deny took 151 s while a redirect stood elsewhere.

If no filter reads the DSCP, a packet marked at an edge port has the paths of an unmarked one that starts at that switch, and the first pass
judges that one. So the second pass passes over marks, and the tables keep their meaning. A rack with a filter for every port has no such twin.
At first one such rack turned the shortcut off, which left the 151 s as it was. Now only its own marks are followed.

| slowest change, with marks | before | after |
|---|---|---|
| 320 switches | 1.3 s, of the first 415 | 0.15 s, of 1,000 |
| 1,280 switches | 151 s, of the first 216 | 2.2 s, of 1,646 |

What is left is a walk for each class from a rack whose list was edited. `hopcheck-compare --marks` was written for this.

## Leaked defaults

At 320 switches, a broad step takes the exact core to 170 pieces in each of eight tenants, at 2 to 3 ms each. Building each leaked prefix's
set once for a walk took the slowest step at 1,280 switches from 38 s to 34 s. No exact cure was found.

| option | |
|---|---|
| The argument for marks: a leaked packet has the paths of an underlay packet from its rack | The underlay has more entries, so a loss can be new for a tenant and old for the underlay. It is also another shard's |
| Judge a piece once for all tenants with the same default | It would save a factor of the number of tenants, but their longer routes, filters and `expect` differ. Not built, and the next thing to try |

## Checks

`hopcheck-compare --tenants` was written for this, and reaches each new shortcut. About 46,000 fresh seeds agreed: 13,700 with tenants, and the rest with
blind rewrites, with and without U-turns.

Reading the code showed one gap that no seed had. A port beside a parallel one, on a loop inside a tunnel, is a new finding for the tenants too. The kind was always
found for the tunnel's own header, unless that couldn't start at the switch, but an `expect` for that header alone would have excused the step. Such steps now search for the cycle.

`bench` had given up on nine from-scratch checks in one run. A fault at a tunnel end harms about 21 scattered hosts, each a block of its own, and the limit was eight blocks.
Such faults are about 9% of the unsafe narrow changes. Sixteen single addresses now count as one block, and a run with 40 unsafe verdicts among 400 gave up on none.
