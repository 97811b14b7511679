# What passes beside a blind switch

**Problem.** 0.6.0's gate partly trusted a blind switch's last tables. It listed the ways in which packets from such a switch could fare worse, and each tester found one more: six were open (rows R39 to R44), after three rounds of special cases.
The missing invariant: a change passes only if it is safe whatever tables the blind switches have.

**The test came first.** `compare/tests/blind.rs` makes one or two switches of a random network blind. Each step that passes is judged from scratch against 12 sets of true tables, which are aimed at the step's addresses.
The networks are tiny, so a blind switch is near everything, and the shares that pass are far below a real fabric's. Seeds 0 to 1,999:

| networks | safe steps | 0.6.0 passed | wrongly | now passed | wrongly |
|---|---|---|---|---|---|
| Routes, filters, intents and edits | 48,879 | 23,045 | 345 | 21,789 | 0 |
| Fabrics that work | 46,380 | 29,491 | 628 | 28,147 | 0 |
| Tunnels and other rewrites | 45,861 | 12,822 | 83 | 11,489 | 0 |

So the rule costs 5 to 10% of the passes, and a quarter of those that it took away were shown to be unsafe.

## Options

| option | result |
|---|---|
| One more special case for each find | What three rounds did. Each closed its case, and a tester found the next |
| `unknown` for every change while any switch is blind | Sound, and passes nothing. With stalls, some switch is always blind |
| Compare the ends from the changed states, and walk upstream only for what differs | **Chosen.** `engine/src/blind` has the argument. On a wave, its prototype passed 968 of 1,000 beside a blind rack of `larkspur`, where 0.6.0 passed 991 |

## What the prototype lacked

These came from working through the argument, before the test ran.

- **Another cycle for a header that looped already** is a new `on` finding. The steps of cycles are compared, like the switches that lose.
- **A loop counts from a transit switch's start too,** so a new one is `unknown` with no walk.
- **A `decap` is an end of its own.** Taken as a delivery, a tunnel that moved to another switch looked unchanged.
- **A new entry has no ends before,** so nothing differed at its state. Edits that add one depend on any blind switch, which may deliver an address that the entry loses.
- **Intents under rewrites.** The intent is about the packet as it enters, and the changed state sees another header, perhaps in another shard. Such steps are `unknown` beside a blind switch. That is coarse: it holds all changes on the way to a tunnel's end.

## What failed

Seeds 2,000 to 29,999 passed 864,449 steps, and six wrongly, all with rewrites. In the one that was reduced, a new `decap` came with an `expect` of black holes, which covered the moved tunnel but not that a `decap` also delivers plain packets. It now needs `inconsistent` too.

Walking upstream through the changed states made a whole make-before-break plan `unknown`: the new way gains a delivery, and the step itself leads packets onto it. Only the first changed state of a path matters, so the walk stops at a changed route lookup.
It can't stop at a changed door, which may stand for unchanged states too.

A guess at the floor for the test with rewrites, 30%, was above what even 0.6.0 passed. It is 20%.

## A second reading

**Plans' large rounds had a hole,** as in 0.6.0. Above eight changes, a round rests on `together.rs`, which lets an idle change move the losses of a header that isn't wanted. A blind switch may deliver that header.
Two changes that each pass alone then made a new black hole together, in a plan of one round. Beside a blind switch, an idle change that leads to a loss is now left to the search by subsets. That example takes three rounds, where two would do.
The random test judges single steps, so it couldn't see this, and still doesn't cover rounds.

A dry run of 950 safe changes of a `larkspur` wave (461 switches, `--scale 0.002`), on a cluster:

| blind | 0.6.0 passed | now passed |
|---|---|---|
| `pod4-rack5` | 945 | 927 |
| `spine2-1` | 585 | 584 |

## A false alarm about a blind switch's own change

A fault run once saw a dry run on a blind spine answered `unsafe`. Only the start of the answer was kept: a `loop` `cuts_off` witness through that spine.
The gate doubted an alarm only if each witness went through a blind switch. But ending an entry's last delivery also makes its old loss elsewhere a new `black_hole` `cuts_off`, and that witness avoids the changed switch.
A small network gives that answer every time, on 0.6.0 too. That the run had such a second witness is inferred, since its record is gone.

An alarm about a step that changes only blind switches now rests on them, wherever its witnesses go. The gate turned such a step down before too: only the reason was wrong.

## The same for a known switch's change

This was found by reading, and then reproduced. The judge: an alarm that is called sure must stand if the blind switch delivers everything.

| rule | seeds | sure alarms | wrongly |
|---|---|---|---|
| A witness that avoids blind switches is sure | 300 | 2,283 | 13 |
| Unless it is expected, or is an old failure whose `cuts_off` a blind switch decides | 300 | 2,251 | 5 |
| Or an old denial, which a blind switch's delivery would have made inconsistent already | 8,000 | 60,013 | 0 |

Doubting every `cuts_off` whose entry reaches a blind switch was rejected on paper: beside a blind spine, a rack's null route for its own prefix would be `unknown`.
The random test has no rewrites and no intents. An alarm still takes a header for wanted if a blind switch last delivered it, and a known path's new failure for new although a blind switch may have had the like.

## What is assumed

- **An `expect` of a black hole covered the loss of a delivery,** although a blind switch could have a loop of its own. [It no longer does](bugs/expected-black-hole-covers-a-loop.md).
- **An `expect` speaks of a packet as it comes to the change, and a blind switch doesn't translate an intent's addresses.** Otherwise no narrow `expect` would ever count, and any change would bear on any intent.

The walk from all entries wasn't timed at full size. It runs only for a class whose ends differ and that no blind link leads to.

## Reference

The details that the manual leaves out, as of 413c3f24.

### What the gate walks

Finding out whether a [blind switch](../docs/blind-spots.md#what-passes-beside-a-blind-switch) matters to a change takes a walk of the paths that the change affects. If some packets can end otherwise
from a changed switch, it takes another from the blind switches' links, and then one from all entries.

- **For a stalled switch,** those walks get a fifth of the gate's time. A change that doesn't get its turn waits until the stalls from before it
  was asked are over, whether they matter or not. In a network of over 500 switches, so does every change to a filter, a group, a port, or a prefix of /8 or shorter.
- **While a switch stays blind,** every gated change is walked. For a broad step in a large network that can take many seconds, and the gate waits meanwhile.
- **A step is taken to meet every switch** if it adds or removes a VRF, or if it touches over 512 equivalence classes of one shard and their altered paths have over 50,000 states in all.

The list of blind spots is logged after the step that ends one, and ahead of that step's verdict. It names its position, and a new leader applies the later steps to it.

### What depends on a blind switch

| question | depends on a blind switch if | and then gets |
|---|---|---|
| A gated change, or a dry run | It would pass, but [might not with other tables](../docs/blind-spots.md#what-passes-beside-a-blind-switch) on that switch. Or it wouldn't pass, and it changes only blind switches or each witness rests on one: it goes through that switch, or shows an old loss or denial that is news only by what that switch last delivered | `unknown`, with the reason `blind_spot`, the switch in `detail`, and any witnesses under `suspected` |
| A plan | All its changes as one step do, or no order was found in which none does | `{"plan": "unknown", "verdict": ...}` |
| A trace | It lies on a path, or not all paths are listed | `blind_spots` beside the paths |
| `audit`, `faults`, a diff | There is one | A last line, `{"incomplete": true, "blind_spots": [...], "blind_count": N}`. A fault that is listed still makes the exit status 1 |

Each question first waits for the switches that may recover by themselves. Only `faults --quick` doesn't. A gated change that was held counts as asked when its hold ends.

| the switch | is waited for |
|---|---|
| Is stale | Until it has reported past the moment of asking, even if it is then still stale. One that is 15 s behind is given up, but gets a second |
| Has a held report, or its agent's report has met a gated change | For a second |
| Any other cause | Not at all |

### Its ports

A change passes only if it is safe whatever tables the blind switches have. Such a switch may forward, deliver or drop any packet, and its ports may be up or down.
So a rule that names a link to one leads there, unless the known end is down, and a `no_live_port` at such a link is only suspected.
