# How the engine stores 48 million routes

All figures are from one engine that holds a whole workload, on a 32-core machine at load 20 to 100. Times are thread CPU
time, and moved by up to a factor of two with the load.

## The problem

A shard needs three things from its routes. A narrow change must find one class's route at any switch quickly. A port, a
group or `clear` must find one switch's routes. And a new short prefix must cost nothing for the 2 million prefixes under
it. [The published verifiers](published-verifiers.md) store a class's behaviour, which fails the third.

## Options

These were weighed on paper. Only the last was built.

| option | for | against |
|---|---|---|
| A trie with parent pointers | Simple | A new /1 re-parents a million hosts |
| Rules by column only: (switch, action, mask) for each block | The best layout for broad changes | Loading one class scans about 500 entries |
| Interning each prefix's whole list of routes | Ideal for a WAN | Host routes that really differ share nothing |
| A full array for each widely routed prefix | One load for a look-up | 24 KB for an aggregate that 400 switches have |
| Trunks in an ordered map, leaves in blocks, and a column of masks for each switch | All three needs | Two kinds of prefix, and code to turn one into the other |

Only trunks know their parent. A long list of routes is a bitmap of switches with running counts, and the actions packed
behind it, so an aggregate and a prefix on every switch both cost about 4 bytes a route.

The state before a step is not a copy. Routes hold the state after it, with a short sorted list of what they were. The rest
of a switch is immutable and shared, in two arrays that differ only while a step is open.

## What it takes

| workload | routes | classes | the engine's estimate | load, then indexing |
|---|---|---|---|---|
| `peer` | 32,342,016 | 5,378 | 148 MB | 8.4 s + 0.7 s |
| `mesh` | 47,232,362 | 2,476,357 | 714 MB | 19.7 s + 10.6 s |
| `larkspur` | 47,918,784 | 2,474,838 | 793 MB | 25.5 s + 9.4 s |
| `wan`, at scale 0.3 | 16,332,820 | 358,877 | 158 MB | 7.5 s + 0.3 s |

The estimate leaves out the sketches' caches. A counting allocator gave 1,249 MB of live heap for `larkspur` in one engine, and
1,275 MB after 12 s of the wave. One shard with 14 of the 100 pods' IPv4 addresses held 179 MB, and 209 MB after 15 s. So shards
together need more than one engine. Each keeps every filter that may match in its range, 94,000 of the 421,000 here, and its own
actions and fans. [A shard's memory](memory.md) follows that up.

Under churn, classes, actions and blocks are freed by count, and ids are reused.

## Time goes to cache misses

A pointer chase on this machine took 4 ns within 256 KB, 9 ns within 1 MB, 174 ns within 4 MB and 384 ns within 256 MB. So
only the second-level cache counts, and a walk's cost is the number of lines that it touches.

| bottleneck | change | `larkspur` at scale 0.2 |
|---|---|---|
| Six dependent loads from a switch to its filters, 21% of the profile | One 64-byte record for each common door, with up to seven exceptions inline | With the next row, a safe narrow route went from 90 to 41 µs, and a group from 599 to 245 ms |
| A look-up in a hash table for each spine's own filters | A flag on each outcome: it already denies the whole fence | |
| Five misses for each hop of a mesh | Fans of up to three doors are stored inline, by action | Not measured apart |

A wrong guess: I expected the walk over 192 spines on `peer` to be the whole cost of a narrow change. It was 38% of 14 µs.
The rest was a dozen single misses: the prefix map, the action table, the route itself.
