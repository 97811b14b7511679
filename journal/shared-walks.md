# Shared walks: a lost pod, a plane and reboots at full size

This follows [incidents by action](incidents-by-action.md). A model wrote the code, and another model read the new arguments, on paper only.
**A pod's and the reboots' steps are no longer too complex, and a pod's cost a thirtieth. A plane is still far from its target.**

## How we knew

All figures are CPU time on one thread, for `larkspur` at full size on seed 15102, in two or three of 15 shards, on a machine with a load of 60 to 100. Runs are single, so a factor of 1.3 means nothing.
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
