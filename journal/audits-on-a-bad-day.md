# Audits on a bad day

[Audits by marks](audits-by-marks.md) left several networks far from the target of 10 s. A count of the time by sort of inquiry showed that each had one argument that multiplied.
**The target is still missed.**

## What changed

| argument | now |
|---|---|
| A deny of a whole cube made every ACL on the way suspect, at both ends of each link | Such denies share a symbol, and the sweep names the switch and the stage |
| Any permit or policy route at an entry broke the claim that it doesn't deliver | Only one that can both lead to the deny and deliver does |
| Every tunnel was followed | A far end's outer header is looked into once, and its tunnels only if that meets a cause |
| A search for a missing route sought every other loss too | It seeks only that |
| A cube that no header is like was split by all its exceptions | It takes those that hold a header not yet searched, until none is left |
| What the search gave up on was walked with two steps' work, which took minutes | If the classes are too many to walk, the walk gets a 64th of that |

## Figures

`time_questions` at scale 0.1, for the whole network on one thread. They are single runs in processor time on a busy machine, on the seeds that we tuned to. A star means that some destinations were too complex.
The first five changes were timed only together, on the last build before they were committed. The last one alone accounts for the two draws.

| row | before, s | after, s |
|---|---|---|
| `family` 2; 4 | No end in 60 | 30\*; 20\* |
| `acl-tiers` | 16\* | **28\*** |
| `cdn` | 17\* to 31\* | 23\* |
| `larkspur`, `bad-default` | 28\*, 310 causes | 19\*, 364 causes |
| `larkspur`, `leak` | 19\*, 233 causes | 16\*, 380 causes |
| `overlay` | 13\*, 38 causes | 8.1, 228 causes |
| `larkspur`, `pod` | 20\* | 6.7 |
| `larkspur`, `bad-acl` | 13 | 4.6 |
| `firewalled` | 16 | 3.1 |
| `larkspur` | 5.9 | 2.0 |

So 9925c87e's subject overstates it: `cdn` doesn't finish. `acl-tiers` takes longer to give up than it did, and we don't know why.

The gains may not carry over to full size. We audited sixteenths of one whole engine, on seed 4102. The first of `firewalled` hadn't ended after 70 s, most of it in sweeps that read each ACL's entries.
With a dead pod, three took 1 to 1.6 s and the fourth hadn't ended after 50 s. Each had the whole network's allowance, which is nearly three times a shard's. We timed no cluster.

## Wrong answers on the way

A second reader found three by reading, before they landed. 12,000 random steps had missed the first. Each is a kept case.

| case | mistake |
|---|---|
| `tunnel-lost-in-another-part` | The outer header was looked into only if it lay in the audit's scope |
| `deny-before-a-shut-link` | An `out` ACL has no symbol in any value if the far end denies everything |
| `tunnel-denied-at-an-unlinked-port` | Tunnels read the raw marks, which lack the flaw that an audit adds for such a port |

## What bounds the misses

| row | cost | lead |
|---|---|---|
| `cdn` | 15,000 peers' flows are each searched, for each of 15 racks | Share that among racks |
| `leak` | A leaked default route is followed through every host route of the other VRF, once for each kind | Treat it as a marker: only the target's marks can add a cause |
| `family` 2 | Each of 926 inquiries about a /58 looks at the filters of the whole network | |
| `family` 4 | 142,900 inquiries about default routes, and 400 source filters under each host route | One inquiry for all of a switch's VRFs |
| All | An allowance is counted in work, whose cost varies severalfold | A smaller one would meet 10 s by listing fewer faults. We kept the faults |
