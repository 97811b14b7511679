# Judging 10,000 intents on every change

## The problem

`larkspur`'s 10,000 generated intents each cover part of a rack's prefix, often with hundreds of host routes inside. A
default route, a group or a port touches all of them. The engine's own shortcuts don't help as they are: they prove that
nothing is lost or inconsistent, and forget where a packet is delivered and what it passes.

All figures are from one core of a machine that others were loading heavily (load 40 to 100 on 32 cores).

## Options

| option | outcome |
|---|---|
| Each intent, each class: walk from the changed states on both sides | Built first, and kept as the exact core. On paper, a million walks for one broad change |
| Teach the sketches each intent's `to` and `via` | Not built. A digest says that all of a leaf's exits have one outcome, which would then differ by intent, so each intent would need digests of its own |
| Walk 64 leaves at once as bit masks, for each intent | Not built. It needs filters to be constant, and an intent that names only a prefix meets dozens that aren't |
| Walk the union of all of an intent's classes, to prove `reach` | Not built. The union has false loops and every aggregate's null route |
| **Use that union only for what it can't reach, and share the rest** | Chosen |

The union over-approximates, so it is a proof of absence: no `via` is visited, nothing is delivered outside `to`, the
changed switch is never reached. It only has to grow, so it can be kept from step to step and is true of both sides.
Once nothing is delivered outside `to`, arriving is the same as being delivered, which the sketches do know, and one
pass over a family serves all intents.

## What went wrong on the way

- **Filters of a class don't speak for its prefix.** Sketches skip an edge port that only denies more, so intents check
  that themselves. The check used the covering class's filters, which leave out those inside longer classes. The random
  comparison found the missed `agree` at seed 3288. It now compares the filter lists.
- **Building ranges was the cost, not judging.** The first version hadn't finished a full-size run in 200 s. Profiles
  showed it scanning 1,000-entry lists at every switch: for a deny that covers the intent, and for the few filters that
  forward. Lists now index those, and `reach` doesn't look for denies at all.
- **A wrong guess: "with many prefixes inside, take all of the switch's actions".** Churn makes nested prefixes in hot
  blocks, so real intents hit that case. Their ranges covered the network, and renewing one resolved every action of
  every switch and emptied the engine's cache. At a tenth of full size, a narrow step took 700 ms every 512 steps.
  Listing the sparse prefixes' routes once brought the longest narrow route change to 7 ms, against 5 without intents.

## Result

`hopcheck bench larkspur --job engine --seconds 3 --recheck 0 --intents N`: 48 million rules in one engine, both runs at
the same time, every answer checked against its label. Where intents seem to gain, that is the machine's noise.

| | no intents | 10,000 |
|---|---|---|
| load | 33.9 s | 46.4 s |
| memory | 1.25 GiB | 1.27 GiB |
| safe narrow route, p50 / p99 | 47 µs / 0.34 ms | 46 µs / 0.22 ms |
| safe default route, p50 | 62 ms | 53 ms |
| safe port, p50 | 1.0 ms | 12.6 ms |
| safe wide filter, p50 | 0.21 ms | 3.2 ms |
| all 59,850 changes | 13.8 s | 12.6 s |

Four fifths of these intents have one source switch, so ranges rule most changes out. Intents from every entry leave
more to the shared pass, which then costs about as much again as the engine's own; that wasn't measured. 
## Under the whole wave

Those runs were too short to meet the worst case. On the cluster, with broad changes, 10,000 intents gave a p99 of 1.2 s.
Timing the search by its reasons showed one sort of step: a rack that loses all uplinks. Its aggregation switches change too, and
are in the range of every intent for the pod, so the rack's worse fate sent 4,000 to 9,000 classes to the exact core: 1.3 to 2.9 s,
nearly all in one shard. A sketch now says on which switches fates move, and an intent whose range has none of them is spared.
The p99 went to 229 ms, on a machine so loaded that the wave without intents had had 145 ms.

Skipping the shared pass when the engine's own sketches found nothing stirred was considered, and dropped. It would save about
3 ms a shard on a spine's default, and would tie intents to what every other shortcut promises.

An intent from every entry joins all the long lists on its way, and could pass the work limit. Such a class is now cut in two, in verdicts and in audits.
The run that once had eight `too_complex` answers wasn't recorded, so this wasn't tried on it.

## Audits and drafts

An audit proved an intent one class at a time, each with a pass over the network. `intents suggest` on `larkspur` at a tenth of
full size hadn't finished after 77 s of CPU.

- Ranges ignored `except`. A prefix with one moved host could then be delivered elsewhere, so its ownership draft went class by
  class, in audits and on every broad step. Ranges now leave out the routes inside an exception.
- A path follows the outer prefix's routes until it meets a longer one. So one pass checks the outer routes for the whole prefix,
  and each class inside is walked only from its own switches. The first version asked for a witness of the outer class, and a
  witness is drawn only from that class's own addresses, so a fault wholly inside a longer prefix was missed.
- Checking drafts on all cores was tried, and dropped: the store has a one-entry cache that makes it unshareable.

With the first two, the same run took 33 s of CPU, load included. Checking ICMP first, which rules out the costlier `reach` drafts
where it fails, made that 12 s, with the same output.

## Reference

The details that the manual leaves out, as of 413c3f24.

### Which classes are walked

Without intents, nothing. With them, a step looks only at those whose `dst` and other fields it touches, and then:

1. Each intent has a **range**: the switches that its packets can reach by any route for any of its destinations, exceptions apart. A
   change outside it is passed over. So is every change, if no forbidden place lies in it.
2. If every delivery in the range arrives, `reach`, `not_reach` and `agree` ask only what is delivered. That can change only where
   [the engine](../docs/engine.md)'s proof has a mark in the range, or the step edits a filter or an end of a path there.
3. `spread` is tried once for each distinct route of a changed switch.
4. Only the equivalence classes that are left, and whose forwarding changes on a switch in the range, are walked in full. One that takes too
   much work is cut in two.

An audit checks an intent once for its whole prefix, and for each route inside only from the switches that have that route.
