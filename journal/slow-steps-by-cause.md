# Slow steps on other networks, cause by cause

## The problem

With the new engine in service, a full-size cluster still missed a p99 of 100 ms on `backhaul` (1,437 ms), `dragonfly` (528) and `gpu-rails` (123). Some draws of `family` had
steps of 10 to 70 s, and so did `larkspur` beside a single unmodelled rule. Each row was replayed on one thread under `perf`, with a timer on each suspect.

## What each change gained

These are CPU times of the replay example: 3 or 4 of 15 shards, single runs, on a machine whose load varied, so a factor of 1.5 means nothing. They are the seeds that were tuned on.
A row was measured with all the changes before it, and its profile showed that cause alone.

| cause | change | where | before | after |
|---|---|---|---|---|
| The search was broken off for a walk that then read every ACL | Count filters in the walk's cost | draw 114 at 0.2, one step | 70 s | 3.2 s |
| The first router of a micro-loop is marked, and the mark outlasted the loop. Each lifted deny then had 490 suspects in a shard | Check an uphill rule again when the switch that it leads to changes | `backhaul` 2 | 1.05 cores | 0.18 |
| A new loop cuts every entry off, and each was asked whether it reaches a loss, up to four times. The only mark of a loss was a false alarm | Past 256 nodes, ask whether anything is lost at the marks. A guess stops there | `dragonfly` 11, worst step | 233 ms | 53 ms |
| One filter that sets the DSCP turned the sweep off | [Take it for a permit](../crates/core/src/sweep/remarking.rs) | `anycast` 11; draws 112 and 105 at 0.2 | 1.1; 3.0; 1.8 s | 0.045; 0.19; 1.1 s |
| Beside an unmodelled rule, each class was followed forward to show that it misses a far fault | Go back from the fault | `larkspur` 11 with `unmodelled`, one group | 62 s | 2.0 s |
| That was still class by class | Sweep them first | seed 41 at 0.2, worst step | 3.4 s | 0.115 s |
| A mark on a tenant's whole VRF made every tunnel a suspect | Keep those that can come to the change | `overlay` 11, one permit | 7.5 s, `too_complex` | under 0.09 s |
| A guess at an inconsistency went through all that lay upstream | Stop it after 256 nodes | `gpu-rails` 41, worst step | 644 ms | 331 ms |
| The cost of proving a layer afresh left out the members of those inside it | Count them | `larkspur` with `pod`, measured before the bound below | 28 stalls | 11 |

On `larkspur` and `mesh`, seed 77 at 0.2, all of it made no difference: 1.06 and 0.59 cores before, 0.92 and 0.62 after.
The builds for `overlay` also differ by others' commits, and the slow step appeared only when the whole wave was judged.

Two more changes were made from profiles, and **weren't measured by themselves**:

- A `clear` of a rack held its shard for 270 ms, about two thirds of it in proving small layers afresh. Now a step does a bounded amount of that, and leaves the rest to later ones.
- On `gpu-rails` a brief search spent 65 ms on its only cube, and was thrown away for being over its budget, twice. It may now finish that cube.

## On a cluster

Full size, 10 s, 32 quiet cores, seed 41, which hadn't been looked at. Single runs, checked against labels, with no wrong answer. They were made before the table's last four changes, with the failed second option below,
and include others' work on the sweep and on filters.

| | p50 | p99 | longest |
|---|---|---|---|
| `larkspur` with `unmodelled` | | no end in 85 s | |
| `overlay` | 6.3 ms | 305 ms | 3 were `too_complex` |
| `backhaul` | 4.8 | 90 | 266 |
| `dragonfly` | 3.7 | 76 | 132 |
| `gpu-rails` | 3.0 | 14 | 631 |
| `isp` | 2.9 | 13 | 40 |
| `anycast` | 2.8 | 6.3 | 55 |

## What failed

- **A second walk for remarked packets.** The first design ended such a packet at its entry, and followed it separately past every deny. It was dropped before it ran: the sweep's symbols
  already stand for any header, so only the arguments that join two entries' paths needed care.
- **Skipping the classes whose own marks are all hidden,** since the suspect around them has them too. It was sound, but left steps of 3.4 s beside an unmodelled rule, and the sweep replaced it.
- **Sweeping for unmodelled rules only at switches without policy routes.** The wave puts some on busy racks, and the worst step stayed at 4 s.
- **That `backhaul` needed a cheaper lifted deny.** The denies were lifted while routing was at rest, so there should have been no mark at all.
- **That the usual generators would test remarking.** They caught none of eight planted bugs. A header with the new DSCP mostly has the same finding, and a verdict needs only one.
  [A generator](../experiments/operators/remarks.py) of tiny networks, whose entries may deny that DSCP, caught three.

## Planted bugs

Of 18 bugs planted in the new guards, 12 were caught, most of them by random cases. These guards rest on their arguments alone, which a second reader checked:

- For remarking: a cycle that only the new DSCP can take, a move across the fence, and a filter's mark beyond the rewrite.
- For unmodelled rules: the claim that nothing else leads to a fault, that unwanted classes count in the sweep, and a twin link on a cycle.

## What bounds the rest

| row | bound |
|---|---|
| `overlay` | Every broad step goes through 4,800 tunnel ends twice: as marks of leaks, and as targets. That is 60 to 90 ms in a shard |
| `backhaul` | About 80 denies are lifted at once, each in every shard. A default route holds a shard for 11 ms, lowering switches and checking their longer routes |
| `dragonfly` | Steps of 12,000 groups are written in order, and a port takes 9 ms of upkeep |
| Unmodelled rules | A broad step sweeps each prefix that has a null route, since unwanted headers count there. One that edits filters, or is on a switch without U-turns, isn't swept |
| Draws with remarking, such as 105 | A suspect that can't be swept, or a class that is left, follows the packet through the whole network: 25 to 50 ms each |
| `gpu-rails` | A deny at one of a prefix's exits is followed back through the whole network: about 50 ms for each cube |
| `bad-default` | Each of its steps sweeps 50,000 classes with no floor, since the wrong routes leave none: 2 cores for 3 shards at 0.2. Proving the default route's layer afresh seems to be what holds a shard for 80 ms. Nothing here helped |
| Draws with thousands of policy routes | The sweep gives up, and each exception is a cube of about 1 ms. Draw 110 needs 8 cores for 3 shards at 0.2, and a step is `too_complex` at a tenth of the usual limit. Draws 102, 106 and 109 were as bad or worse, and weren't run again |

The walk class by class is still there, for steps of at most 40 classes at full size. It is the only answer to filters that overlap in exponentially many ways. Upkeep has limits of its own, and doesn't count in a step's budget.
