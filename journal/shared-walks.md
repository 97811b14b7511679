# Shared walks: a lost pod, a plane and reboots at full size

This follows [incidents by action](incidents-by-action.md). A model wrote the code, and another model read the new arguments, on paper only.
**Only a lost spine meets the target of 1 s for an incident's own changes.** A pod is far cheaper on the seed that we tuned to, and still misses on a fresh one. A plane and reboots miss by far.

## On a cluster

`hopcheck bench larkspur --seed N --incident X --recheck 0 --patience-s 10`, at full size, on a quiet 32-core machine. These are single runs, with this session's other work in them, above all [the line's](the-line-in-an-incident.md).
No answer contradicted its label, and none was decided again from scratch. Over a third of an incident's labels are open. "Before" is from last session's runs.

| | seed | the wave's p99, ms | own p50, ms | own p99, ms | unanswered | before |
|---|---|---|---|---|---|---|
| `reboots` | 15105 | 2,558 | Endless | Endless | 2,683 | 4,650 ms; 1,792 |
| `plane` | 15103 | 1,920 | 16,448 | Endless | 5,204 | 4,931 ms; 5,584 |
| `pod` | 16842, fresh | 1,422 | 884 | Endless | 798 | |
| `pod` | 15102, tuned to | 106 | 83 | 8,440 | 15 | Endless; 39,663 |
| `spine` | 16841, fresh | 44 | 142 | 650 | 0 | |
| Calm | 16843, fresh | 10.3 | | | 0 | 11.7 ms on another seed |

**The reboots left more unanswered than before, and on seed 16842 one verifier took 10.5 GiB,** against 2 on a calm day. We traced neither, so this work may be their cause. All tuning was on one seed, and in at most three of its shards.

## How we knew

All figures below are CPU time on one thread, for `larkspur` at full size on seed 15102, in two or three of 15 shards, on a machine with a load of 60 to 100. Runs are single, so a factor of 1.3 means nothing.
They come from `replay` with a cache of each shard's base, which takes a load from 75 s to 6: see [experiments/shared-walks](../experiments/shared-walks/README.md). A trace of each argument, block and search found every cause below. Profiles were flat, and found none.

**Neither the descent nor the guard on odd exits had made the pod worse.** We didn't run older commits, but the trace shows two other causes.

- A fresh proof of the pod's aggregate dropped the borders' placeholders, and their odd exits with them. So 47,000 marks came back, two for each host, and each step had 24,000 suspects. That was the time in `Site::is_hidden`.
- The wave gives 1,500 of the pod's hosts a route on some spine. Each had a suspect with 500 sites, and walked the spines and borders by itself.

## What each change gained

Medians for the sort of step that it was for, in the pod's two largest shards. Changes in one row were built together.

| change | step | before | after |
|---|---|---|---|
| An odd exit stays a member through a fresh proof | A spine gets its routes back (IPv6) | 7.4 s, too complex | 9 ms |
| Marks at a crowded prefix's switches are widened to it. Large layers share a block once blocks are dear | A spine withdraws the pod (IPv4) | 2.6 s | 327 ms |
| | A spine's port goes down | 229 ms | 25 ms |
| Detours round a switch with no entries. Fewer spans | A spine gets its routes back (IPv4) | 184 ms | 37 ms |
| No first search beside many sites, and the first class that is left is searched at once | A spine withdraws the pod, both shards | 327 ms | 37 ms |
| No neighbour sends to it, for inconsistencies | `plane`: a rack's port comes up | 98 ms | 12 ms |
| The same, for losses | `reboots`: an aggregation switch's last uplink, at worst | 4.9 s | 58 ms |
| The same with a detour, for loops | A rack's twin port comes up beside the pod's loop, at worst | 6.5 s, too complex | Under 100 ms |
| Wide touches, and losses at entries, are joined. Small suspects are swept as one | `reboots`: a rack learns its ACL, at worst | 11.7 s, too complex | 1.9 s |
| | It is cleared, at worst | 1.9 s | 0.3 s, nearly all in order |
| | It learns its routes, at worst | 1.1 s | 0.2 s |

## Costs beside their floors

For two shards together, on nearly the last build. Floors are estimates, of the routes or marks that a step must look at.

| step | median | longest seen | floor | what bounds it |
|---|---|---|---|---|
| `pod`: a spine's port goes down | 36 ms | 362 ms | 0.2 ms | A broad fault of the wave makes every class suspect |
| It comes up | 23 ms | 76 ms | 0.2 ms | An argument for each host that still has a mark |
| A spine withdraws the pod | 50 ms | 2.6 s | 0.3 ms | Each of the pod's prefixes is argued anew. The longest was a brief search that overran its work. That is mended, and not timed again |
| It gets it back | 33 ms | 218 ms | 0.3 ms | The same. The first and last spine of a plane have no way round, and took up to 0.6 s |
| `plane`: a rack's port goes down | 1.7 ms | 35 ms | 0.2 ms | Sifting the standing marks, once another shard has shown a black hole. Without that, 80 ms to list every route at the dead switches |
| It comes up | 10 ms | 149 ms | 0.2 ms | Not profiled with the witness at hand |
| `spine`: an aggregation switch's port | 11 to 15 ms, before this work | Under 100 ms | 1 ms | One argument for each standing mark |
| The backbone, 600 routers, four shards: a core router reconverges | 2.9 ms | 68 ms | 0.5 ms | Sifting each moved prefix. **Nothing was built for it.** It had 4.9 and 100 ms earlier, which is near the noise |

In all, the pod's two shards went from 381 cores to between 4 and 8, the plane's from 89 to 32, and the reboots' from 4.4 to 0.7. Those runs sampled the broad steps, and only the reboots' first one judged the narrow.

## What is left

1. Trace `reboots` on seed 15105, and `pod` on 16842.
2. **A plane** brings up to 19,000 steps to each shard within a second, so 1 s allows each about 0.1 ms. A list of the layers in which each switch has a label would spare the 80 ms. The rest needs shards to skip steps together.
3. Beside the pod's loop, a new uplink, a deleted wide deny or a host's route still takes 2 to 8 s, in the search.
4. The backbone. One suspect for all of a step's prefixes would, on paper, cost about what sifting each does.

## What lost, and wrong guesses

- **Sites that keep their own prefix,** so that the descent asks for a class's sites. It loses nothing, but every marked class is then visited and argued, at 200 µs beside 500 sites. Widened marks let most pass the claims unseen. Not built.
- **Widening whenever 16 marks would join.** Under `bad-default` that made a whole VRF suspect, and took one step from 27 ms to 19 s. Another engineer found it. The marks must now be a 64th of the classes.
- **A floor for each large lane.** Two thirds of a pod's hosts override its null route, and need lanes anyway. Not built.
- **Dropping only what an unguarded item covers,** to keep a fenced block under 64 items. The items were pairs of ACLs, so it gained nothing. Dropping all narrower items helps, but a loop through spines that each have an ACL of their own still overflows.
- **A floor for the union of small suspects.** It needed three more conditions, which no case exercised. The union has none.

## The 14 conditions that had no case

| condition | now |
|---|---|
| No leaks, no rewriters, `is_downhill` twice, `leads_downhill`, lost links after an unsteady edit, an action that rewrites, an unused link's zone, a closed filter at a changed switch | Each fails a kept case when it is left out. All nine cases were written from the arguments |
| Other changed switches beneath a clean path, and an end that is as it was | Deleted. Such a switch reaches no site, so its own argument rests on lower states, and shows that it had its outcome |
| A dead action's U-turns | Deleted. A way back is marked whether or not other ports are up |
| No filter edits beside a closed flow | Deleted. The flow passes only switches with its filters, and none of those has changed |
| A hidden layer with longer prefixes | Not needed for exactness, since an edited layer is an exception by itself. It stays, because `passes_over` is quicker there |

A minute's hunt with each of the first three deleted ones left out found nothing. The fourth's hunt ran out of time with no result.

## A wrong answer of ours

Detours round a switch first asked a way round only of the neighbours that send to it on the other side. For lost links that is after the step. It could miss an entry that is cut off, when one step took two of a switch's ports down: that from a sender, and that to an uneven switch.
The sender's own argument walks the network as it is after the step, and counts on the switch losing no delivery. Every older argument shows that, and this one doesn't. Senders on either side now count, as they did in the first draft, which we had "simplified".

It was on the main branch for a quarter of an hour. The reader and 170,000 random steps had missed it. We found it while arguing the next shortcut, by asking what the *other* arguments take from this one. The case is `beside-lost-sender`.
`experiments/operators/planes.py` writes fabrics with such steps. With the bug planted, 51,000 of their variations still missed it, so random comparison is weak evidence for how arguments fit together.
