# The real day, and the gate beside timed reports

A model developer wrote this. It follows [stalls-on-the-path](stalls-on-the-path.md). Figures are single runs of full-size `larkspur` on 32 quiet cores, unless another size is given.

## Why it didn't end

Each of an engineer's questions had two minutes of patience, and the next was then asked. Dry runs had as long, and the from-scratch checker was loaded even with `--recheck 0`.
Now all have one deadline, `--patience-s` after the wave, and each row says how many had no answer. A day of 24 s ends in about 65 s, with its load.

The pager demanded that an alert name a withdrawn prefix exactly, but alerts often name a host inside one. It now takes any destination within. The wave's own faults could be mistaken for the pod's, if one lay in the pod and stood for 5 s.

## What it showed

| a day of 21 to 24 s, with the leader killed | ungated reports | the page |
|---|---|---|
| A pod, at first | 72% had no answer | None seen |
| A pod, with reservations rationed, and others' work on diffs and gray failures | 98% had none | 12.6 s |
| The same with a rack | 98% had none, from the first second on | None seen |
| That rack, with no engineers, dry runs or watchers | p50 54 ms, p99 300 ms. Gated changes had a median of 11 s | 14.1 s |

So **the day misses its target by far.** The last two mends below came after these runs. With them, on a01a8677, a day of 30 s still left 62% of ungated reports unanswered, and 65% with a rack in place of the pod. So the pod isn't the cause.
A debug build at a tenth of the size and 4,000 changes a second, on busy cores, left 5% of ungated reports unanswered through a lost rack, and no audit or diff ended.

1. **A reservation doubled for as long as a shard lagged,** and held every timed report meanwhile.
2. **The one that waits for the log never lapsed** if only walks then joined the line. A test has that scene.
3. **Those who wait for stalls filled the leader's thread.** Every audit, diff and trace asked it for all blind switches, with a sentence for each, every 10 ms, and every dry run listed them too.
   A leader that is 50 ms late finds all 6,000 sources stale, so it never caught up. Reservations of 25 ms then lasted 1 to 2 s, which is how we knew that its thread stood still.
   At a tenth of the size and of the dry runs, their lists had 18% of its profile. The engineers' share is by reading. Now the pause grows with the list, the sentences are made elsewhere, and dry runs share one list.
4. **A slow gated step starved the gate,** under the first ration. That gave the median of 11 s, by reading.

My wrong guesses were that the simulated switches waited for gated changes by `after` (a timed wave has none), and that the gateways' windows were full.

## The ungated tail

With one switch in ten gated, the guess had been right. The end of a stall released hundreds of candidates, each round spelled them all out, and reports waited for a reserved round of 22 to 31 ms on average.

| | reserved, of the time | reservations over 8 ms | the ungated p99 | the gated median |
|---|---|---|---|---|
| A line of 768 | 8% | 25, of up to 87 ms | 167 ms | 4.5 s |
| The same, with no walks for gated changes | 7% | 27, of up to 58 ms | 180 ms | 4.5 s |
| **A line of 96 while timed reports are being kept** | 9% | 56, of up to 24 ms | **85 ms** | 4.6 s |

The last row also has the ration and [rounds](rounds.md), on another seed. No switch was silent for 10 s in these three.

## Whose wait it is

A gated step has to be judged at its own position. If reports keep changing its destinations, one side must wait.

| option | outcome |
|---|---|
| Reservations double until the step is decided | As it was. Behind a lost pod, reports waited without bound |
| 25 ms, and a long one only once 200 times as many reports have passed | One wide step then stopped all gated changes for 30 s |
| **The same, with credit for 40,000 reports if the shards have begun the round** | Kept. Over ten minutes, under 1% of reports can meet a long one. A lagging shard doesn't use up the credit |

Edits are exempt, and so is any cluster where no more than 200 timed reports wait.

## Gated changes still wait for every stall

I didn't build cheaper walks. Packets from a rack cross about 400 switches, so with 50 of 6,000 stalled, 96% of racks' reroutes really depend on a stall, and on three of them on average.
By my estimate, exact walks would take the median from 4.5 s to 3 s, and each switch's changes go in order anyway. The same holds for dry runs. So T14's one second can't be had beside T2's stalls, short of answering `unknown`.

## What is left

- Run the day again, and follow what it shows.
- With a pod and almost no gate, ungated reports had a median of 1.8 s while the verifiers took 22 cores. All sources were then stale as a crowd. On starved cores, clients also kept moving between gateways and sending again.
- An entry that has had a reservation can't step aside. Once the credit is gone, it holds up the line.
- The day still has no check for phantoms or misses.
