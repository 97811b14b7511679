# Rewrites and unmodelled rules, by outcome and zone

This is part of [the engine of summaries](summaries.md), which was not released. Its code is in [experiments/summaries](../experiments/summaries).

With summaries in place, a rewrite or an unmodelled rule still sent whole VRFs to a class-by-class pass. Six DSCP marks in a draw
of the family made one default route take 4 to 19 s. Three things were wrong:

- A moved zone stood for its whole prefix, so the outermost zone stood for every class.
- Nothing judged rewritten packets for more than one class at a time.
- An unmodelled rule, or a blind switch at the gate, had every class that a step names walked, to see if it came there.

## What replaced it

| question | answer |
|---|---|
| Which headers moved? | A *part*: a prefix less the zones inside it, cut down to the pieces in which a changed state's outcome differs |
| What becomes of them past a rewrite? | The outcome of the new header, put in place of the rewrite. Its deny sets are translated to the starting header |
| Can they come to a rule, or a blind switch? | A search over the zone's next hops, which ranks nearly always end at the first hop |

Only the classes that these leave go to the exact core, so no verdict can change. `tests/unmodelled.rs` now holds the results against an
engine with no shortcuts. The gate is a little more exact than it was: a port or group that no rule uses no longer makes a switch with
no U-turns meet all that lies beyond it.

## Numbers

One engine, single runs on a busy machine. "Cores" is CPU time over the wave's length. Runs that were cut off after 22 s are marked †.

| case | cores before | after | slowest step before | after |
|---|---|---|---|---|
| `family` 0.01, seed 10: 24 rewrites, 6 unmodelled | 96 † | 1.3 | 19 s | 0.57 s |
| Seed 12: 24 rewrites, 1 unmodelled, ACLs | 185 † | 2.9 | 12 s | 0.82 s |
| Seed 32: 24 rewrites | 13 † | 0.7 | 4.3 s | 0.35 s |
| Seed 44: 24 rewrites, 6 unmodelled, ACLs | 89 † | 2.7 | 9.4 s | 0.70 s |
| `larkspur` 0.02, one unmodelled rule for TCP 179 | 5.3 † | 1.35 † | 1.5 s | 0.42 s |
| The same, gated, with one blind rack | 12 † | 1.2 | | |
| The same, gated, with one blind transit switch | 4.3 | 4.3 | | |
| The same, with a leaked default route | 4.0 † | 3.7 † | 2.2 s | 2.3 s |
| `overlay` 0.02 | 1.07 | 1.22 | 0.29 s | 0.54 s |

These seeds were tuned on. With the leak, the second pass is a quarter of the time. The leak makes every address wanted, and the first
pass then has standing losses to compare in every zone. The step that adds the leak fell from 0.66 s to 0.2 to 0.4 s.

## Tried on the way

| attempt | result |
|---|---|
| Find the starts that come to a leak afresh for each zone of its target | 3 ms a zone, slower than class by class. They are now found once, and only if the outcome beyond the leak has moved |
| Treat a mark as no change unless a filter reads the DSCP | Most lists of the family do read it: 13,000 classes and 4 s for one filter. With translated deny sets it took 0.27 s |
| Follow every rewrite in a zone's outcome | Under a default tunnel that went through all the hosts' tunnels too: 6 s for a step that had taken 0.8 s. Prefixes with their own rewrites are left out |
| Count those prefixes when asking whether a part is wide | 3.6 s for one port, against 0.4 s |
| Count the destinations of unmodelled rules as wanted | Not built. It would drop every summary when a rule comes. Pieces that deliver nothing go to the core instead |

## What was deleted, and what it was worth

The times are for 1,000 changes of `experiments/other-shapes` on 1,280 switches, with all three gone at once.

| special case | what stands in | cost |
|---|---|---|
| Lists of the prefixes that a switch uses | The pieces that moved. A door that no switch sends to has no riders | Tunnels to racks: 0.8 s before, 1.2 s after. Default tunnels: 8.4 s and 3.9 s. With NAT: 23 s and 11 s |
| Proofs by next hops that a tunnel keeps its ends | An unmoved zone has no riders | Tunnels in tunnels: 2.7 s and 1.8 s |
| Marks that no filter reads | Outcomes past the mark | With a mark on every rack, 19 s and 47 s. That is the one real loss. The special case never applied beside another rewriting filter or a reader of the field |

The walk without sets stays. For one host in a tunnel it takes 25 µs, and it is all there is where a cycle of rewrites makes an outcome unknown.

## Not solved

A rewrite on every rack costs racks times moved zones. Racks with the same next hops could stand in for each other, as they do in the walk without sets.
