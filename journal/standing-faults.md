# Broad changes beside a standing fault

Figures are thread CPU time from `experiments/broad-steps`, in each of 15 shards, with the machine at load 20 to 160. They are
single runs, and the same build moved by up to half with the load.

## The problem

Waves of 15 s looked fine, and those of 120 s had broad changes that waited 0.6 s, and once
[18 s](charts.md#a-step-of-17-seconds). Listing every step of over 8 ms, with timers round each layer, gave five causes.

| workload, seed, seconds | longest broad step, before | after | longest narrow, before | after | all broad steps, before | after |
|---|---|---|---|---|---|---|
| `larkspur`, 25141, 120 | 13,569 ms | 23 ms | 20 ms | 6 ms | 29.0 s | 13.0 s |
| `mesh`, 21129, 120 | 325 ms | 11 ms | 81 ms | 5 ms | 50.1 s | 10.6 s |
| `many-vrfs`, 21470, 10 | 121 ms | 24 ms | 4 ms | 5 ms | 1.4 s | 1.6 s |
| `wan`, 15294, 10 | 77 ms | 32 ms | 10 ms | 5 ms | 12.7 s | 7.9 s |

## The causes

**Sketches from every entry.** A chart said which kinds a step may make new, but not from where. So a deny on an aggregation
switch, with a fault on some rack, sketched a pod's hosts from all 5,000 entries. A host with a route at any visited switch may
fit no group, and then costs 0.7 ms of its own.

| option | outcome |
|---|---|
| Prove "no `cuts off`" on the chart, by a path of the same colour round the switch | Not built. Each class has its own subset of ports, so the path must be shown for each. It also covers only denies |
| **Start only from the entries upstream of a defect** | With the next remedy, 8 ms for that step. Others like it had taken 120 to 240 ms, and now take under 10 |
| **And of those, only the ones upstream of the change** | Where a pod had two faults, 66 ms became 35 |

A path that loops or is lost comes to a defect by actions that fit, so ranks alone give those entries. Inconsistencies aren't
narrowed this way, since a leaf's own paths can meet a stray deny.

**Drawing a chart again for faults that had gone.** Misses added up over the whole run, so after a minute every passing fault
made charts due. Four were drawn after one step, at 20 ms each. Worse, each was drawn round whatever stood just then. On `mesh`
that left 240 hosts in a shard as misfits, and the chart of the 17 s step had a loop defect that it now lacks. Misses are now
forgiven once the chart is back as it was drawn.

**Tables of distances.** On a mesh, "can this switch reach that defect" needs a pass over the network. 64 were kept, all were
dropped together, and each was measured from a misfit's own switch. That was nearly all of a 420 ms step. They are now measured
from the end that more questions share, and the oldest goes first.

**Probes in vain.** A fault that looks new in one host looks so in 300, and each got a header through the exact core: 130 ms. A
step now stops after four.

**Asking all entries whether they had a loss already**, in the order of their ids. Every one that is asked is a visited switch.
This showed only in a wave of 600 s, as one step of 1.06 s. Those upstream of the defects are asked first.

## Looking for more

Two faults seldom meet in one pod, so a usual wave finds little. `broad=0.03` gives 18,000 to 24,000 broad steps in a run of a minute.
In five shards each, the longest was under 12 ms on `mesh`, 41 ms on `larkspur`, 35 on `no-aggregates`, 66 on `ipv6-only` and 76 on
`many-vrfs`. Those figures are from before the last option above. A wave of 600 s had one of 51 ms, and a narrow step of 45.

Two things that no workload has were tried too.

| | before | after |
|---|---|---|
| An empty aggregation switch that is still routed through: a group, mean | 17 ms | 1.4 ms |
| The same, the longest broad step | 87 ms | 6 ms |
| An empty spine: a group, mean | 16 ms | 8 ms |
| The same, the longest narrow step | 161 ms | 48 ms |
| An empty switch in `mesh`: the longest broad step, and narrow | 146 and 818 ms | 99 and 808 ms |

Such a switch had rank 0 and no colour, so all that led to it were defects too. It now gets a neighbour's. That needs no argument,
since any ranks and colours are sound.

With no U-turns on any transit switch, each was a defect, which is more than a chart allows. A path that only goes down never asks
for the port that it came by, so now only a climb counts. But sketches still set apart every leaf with a route at such a switch. One
default route that the charts didn't clear was stopped after about half a minute. That was [mended later](stalls.md#no-u-turns).

**Fewer shards** showed one more. In a single shard of `mesh`, the /0 had so many defects that it was given up before its 1,587 pools
got charts of their own, and it fitted well once they had. Finding those first took the 400 broad steps of a short wave from 12.6 s to 0.8.

## Too complex at 30,000 switches

One safe change on an aggregation switch [got `too_complex`](five-regions.md). It wasn't reproduced.
But the slowest narrow steps on that switch and its like were all handovers: a `deliver` beside the address's
home, which lets the fence through. Each took a sketch from every entry, 13 ms. One took 45 ms and needed the second, precise
sketch. If that one runs out of steps too, the exact core gets the whole network.

The chart now clears a handover, and a sketch's limit grows with the switches. In 100 s of that wave, in four shards of 48, the longest narrow
step was 18 ms and none was too complex.

## Full tables

On `wan`, a change of ports judged each class that any filter names by itself, up to 7,000 in a shard. A rough sketch that leaves out
only the filters that steer now goes first. What is left is one pass over the shard's 75,000 classes, 4 to 9 ms, for every
broad step that changes anything. To try: keep the groups from step to step.

## Wrong answers

- The first version took a chart's null routes for harmless when nothing delivered the class after the step. A delivery before it
  counts too. The usual tests found that at once.
- The soak found an older one, after tens of thousands of seeds. Digests went stale while their VRF was gone, and an audit missed a fault once it was back.

## What bounds it

- **Two faults in one pod.** Each family costs about 1 ms, and each host with a route on the faulty paths 35 µs.
- **Witnesses**, at 0.3 to 3 ms for each kind in every shard that has the fault. They are most of an unsafe step's mean.
- **A dead end** names no switch, so only the whole network shows that it is new. The entries upstream of the defects would do
  for a class that fits, but a mistake there would be a false alarm.

## A gate that was never visited

A last soak found a verdict without its black hole (`--only-rewrites`, seed 958133308). Bisecting named the commit that seeks each kind in
one pass only, and I first suspected its list of faulty entries. That list was right. The bug was older: a sketch lets a leaf keep its own route at a
prefix's home if it takes over at every *visited* peer of the home. A changed switch whose filter steers everything never comes to its routes, so it wasn't
visited, and with no gates every leaf passed. Before, the pass that sought `inconsistent` sought losses too, walked from every entry, and so hid it in
this case. Steering now counts as a visit.

## A stall under churn

A port that came up beside a standing loop once stalled a cluster for a minute. [Stalls](stalls.md) has the cause and the remedies.
