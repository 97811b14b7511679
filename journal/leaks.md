# A default route that is leaked into a large VRF

**The engine's half is partly mended. The cluster's half is not, so `--incident leak` still stops the main job at full size.** A model wrote this, and another read the argument.

## Two problems

1. **The load.** The leaking VRF's shard must mirror all of the other VRF, some 20 million routes, and prove them. It does that on its line, and every step of that VRF waits for its answer. From then on those steps go to every shard.
2. **The search.** It follows a packet across the lookup, and so needs a cube for each class beyond. Nearly every broad step of either VRF ended `too_complex`.

`replay` hid the second, since it didn't mirror an incident's rewrite. It does now, from the start, so it still says nothing of the first.

## The search: two halves

[`lookups.rs`](../crates/core/src/lookups.rs) has the claim. If no changed state gains an end in its own VRF, where a lookup counts as one, and none does in the other, the header has no new finding.
The first half is the sweep with one more end. The second is the sweep for gains that unmodelled rules already used, so [what made that cheaper](filters-in-incidents.md#an-unmodelled-rule) counts here too.
A suspect inside a longer route of the leaking switch no longer lists the lookup at all, and is swept like any other.

`replay larkspur 11 leak --scale 0.1 --shards 3`, with the search's limit lowered to 30 million, which takes about 1.2 s. These are single runs on a busy machine, on the seed that was tuned to.

| step | before, ms | both halves | with detours for gains |
|---|---|---|---|
| An aggregation switch narrows its default (#117000) | 1,388, too complex | 1,590, too complex | 75 |
| A rack's group (#139000) | 1,323, too complex | | 97 |
| A spine's group (#122000) | 1,269, too complex | | 199 |
| A rack's port comes up (#107000) | 1,379, too complex | | 70 |
| Share of the wave that was reached, and the steps that were too complex in it | 50%, 13 | 66%, 14 | 70%, 13 |

So routine broad steps end, and **about as many steps are too complex as before,** over a longer stretch. Those are the wave's broad faults and their repairs, wide denies, and the leak itself.
There a changed state really gains an end in every class. Yet the leaked packets seldom come to that state, and mostly one kind is already shown. The cure is to compare the lookup's own state by lanes, and not the changed ones.

Of 24 bugs planted here, in the sweep for gains and in runs, 100 s of variations each caught two. Cases written from the arguments catch twelve, and six conditions are argued to be redundant. **No case fails** without the bounds, or with a floor.

## The load: designs, none built

| design | what it needs | why not now |
|---|---|---|
| Mirror in a fork, and let a step's home shard say that the lookup's state ends as it did | The leader must learn from one shard's answer whether to ask another. The line must answer its own steps without the mirror, and park those that meet the leak | Three protocols change. Steps that meet a mark aren't idle, and may be over 1% |
| The large VRF's shards judge the leaked packets, and mirror the small VRF | A scope that depends on the tables. Audits, traces and pages all find a header's shard by its key | Each of those would be a way to a wrong answer, and the small VRF's load still stalls a line |
| **Cut shards by address, across VRFs** | Keys ordered by family, address and then VRF. Each shard holds every VRF's short prefixes | It changes the order of stored keys and the shard map |
| Mirror only where the leak acts | Nothing new | The leaking border hides only the pods that its own VRF has. Most of the other VRF is left |

We would build the third. A lookup that keeps `dst` then never leaves its shard, so it needs no mirror, no load and no entangled step, and the gate's conflicts stay narrow. Its price is a copy of each VRF's default routes in every shard, which a network of 1,000 VRFs would feel.
