# Deciding gated changes by their conflicts

With the new engine, a wholly gated wave of full-size `larkspur` had a p99 of 176, 538 and 229 ms on seeds 8821 to 8823. On 963d1b16 it had 19.5, 17.3 and 48.
The same waves were quick without the gate.

The [line](gate.md) was built for an engine that answered narrow steps at once. The new one clears most steps by its proof, and leaves the rest to a pool, where they take milliseconds.
A round was answered only when all of its steps were, and entries were decided strictly in order. So each slow step held up every gated change.

## The design

- A shard answers a round once it has applied it, and again for each step that its pool judges. Shards hear of each other's witnesses.
- An entry is decided once no undecided one before it shares its switch, its submission or a destination.
- When the steps before an entry turn out otherwise, it is judged again only for the destinations that differ. Overtaking a slow step is one case of that, and no longer a path of its own.
- Screening is gone. A step is judged once, in full, and steps aside as soon as one shard shows that it will fail.

These went in together, so we don't know what each gained by itself. The figures are p99 in ms on a quiet 32-core machine, one run each, of 15 s for `larkspur` and 10 s for `mesh`.
Every answer matched its label. They are the seeds that the design was tuned on.

| | `larkspur` 8821 | 8822 | 8823 | `mesh` 8821 | 8822 | 8823 |
|---|---|---|---|---|---|---|
| 963d1b16 | 19 | 33 | 43 | 18 | 18 | 18 |
| The new engine with the old line, in an earlier turn | 176 | 538 | 229 | | | |
| By conflicts | 35 | 188 | 38 | 145 | 80 | 77 |
| The same, with a trace | | 246 | | 109 | | 76 |
| And with a later engine that needs a fifth to a third less CPU | | 273 | | 198 | | 87 |
| **And with the mends below** | | 213 | | 48 | | |

The target of 25 ms is missed, and so is that of being no worse than 963d1b16. The mends didn't cure seed 8822, and it wasn't traced again after them.

## What the trace showed

| cause | mend |
|---|---|
| A wide step was set aside after 40 ms. Its second judgement took as long as the first, since the cost is in the busy prefixes, which are those that overtake it. So it held the line for 70 to 150 ms | It now gets 200 ms |
| An unsafe host route or narrow deny on one switch took 55 to 185 ms. A wide step behind it had to wait, and held up all the rest | A narrow step that is known to fail steps aside at once. One that is slow makes way for wide ones |
| Wide steps yielded to one that was aside only to be turned down, and so were judged twice | They don't |
| A backlog of 3,000 took over a second to drain. The leader needs about 25 µs for a gated change, so it has little to spare at 20,000 a second | It no longer decodes and encodes its own steps again, nor copies inventory that a step can't need. By the profile that is about a tenth. The rest is spread thinly |
| On `mesh`, about two wide steps a second take 15 to 30 ms, and so does each route for one busy /22 | None. That is the engine's time |

## Where to look next

On 8822 the backlog stayed level for over a second, while the leader was often idle. Its slow steps were each judged up to five times, as entries ahead of them left or came back.
The line holds only 38 ms of the wave, so few of those waits overlap. A longer line wasn't tried.

The design also costs more when cores are short. `mesh` at scale 0.02, with 10,000 changes a second on four cores of a busy machine, had a p99 of 686 ms. The old line had 366, and 963d1b16 had 316, in single runs.
Two earlier runs of ours had 0.9 and 5.9 s. The leader goes along the whole line for each answer, and spells it out for each round.

## Wrong guesses

**That a virtual clock would do.** `crates/cluster/examples/gate_waits` plays a wave through the real leader and replicas, and counts only CPU time. It showed the old line's collapse, and so led to the design.
But it gave 17 ms for `mesh` 8821, where the cluster had 109 to 198. The 40 ms above were tuned on it. It has no sockets, no Raft and no threads that share cores, and we didn't find out which of those matters.

**That the stalls in order were the rest.** A wide permit held one shard's thread for 30 ms, twice. The later engine clears it at once, and the p99 didn't improve.

## Two bugs that rereading found

Neither was released.

- An entry is marked as tied to rewrites when it joins the line. If it was aside while a report brought the first rewrite into its prefix, the rewriting shard never judged it, and it passed wrongly.
  Such a report now empties the line. The gate's random tests had never had rewrites, and one now has.
- A file's later lines could overtake a slow one, after 40 or 250 ms. Each verdict was right for its position, but a line that was safe only on top of the slow one was turned down. Seed 94 of a test that runs 40 showed it.
  A submission now keeps its order. The cost is that a controller which sends every switch's changes in one session waits for its own slow steps.

The gate's five random tests then passed 500 seeds each, and 300 after the mends for speed.

## With install times

With one switch in ten gated, `larkspur` 8821 has a p99 of 13.5 s for gated changes, and 0.8 s for the others. The median of all fell from 282 ms on 963d1b16 to 54.
A silent rack still holds up gated changes that don't depend on it, since the [walks](gate-and-stalls.md) that would show so are rationed.
[Without the ration](../experiments/unrationed-walks) it was [far worse](off-the-line.md#the-gate-two-wrong-guesses). They have to get cheap first, which wasn't tried.

## A backlog that didn't drain

After the verifiers were frozen for 10 s, a wholly gated wave of full-size `larkspur` (seed 18263) [never recovered](measuring-0.7.0.md). 15,940 changes had no answer 15 s after its end.
`gate_waits larkspur 0.1 18263 25 1/1+freeze` shows the like in one process: the backlog falls quickly for four seconds, and then hardly at all.

| cause | mend |
|---|---|
| A change that is turned down and sent again joined the back of the queue, while its switch's later changes were held. So a switch lost the backlog's whole length for each unsafe change, and the busiest fell ever further behind. In the end the line had only a few switches, and their costly steps, with nothing to overtake them | A change that earlier ones wait for goes first. It overtakes no line of its submission that could precede it, and only one attempt for a `seq` does so |
| When a gap was filled, the next 768 held changes that waited for its switch were looked at. In a chain of `after`s across switches, most were held again, so it moved one link a round | A held change that joins the line takes along just those that wait for it |
| Each look along a full line cost work for every entry, though most had no answer yet | Those are only asked whether they are stuck |
| Each change of a group ended a run of placements, and each run logs a page and a batch | A run ends only at the next change of that switch |

These are single runs of that command, on a machine with a load of 45 to 110. It counts CPU time, which such a load inflates, and the later runs had the higher load.

| | the longest wait | p99 | times that a change was held | CPU s of the leader | of the pools |
|---|---|---|---|---|---|
| Before | 25.0 s | 13.8 s | 167,545 | 18.4 | 38.7 |
| With the first two mends | 10.0 s | 9.9 s | 1,977 | 16.3 | 14.2 |
| With all four | 10.0 s | 9.8 s | 1,977 | 13.3 | 14.0 |

So nothing waits longer than the freeze, and the backlog falls in every second. **T12 is still missed:** the gate answered about 33,000 changes a second, and to be back in 5 s takes 60,000.
The leader's one thread needs about 25 µs for each. A seventh of that is the table of pending installs, and the rest is spread thinly. Most of what the last two mends saved was during the freeze.

At full size, three 35 s waves on fresh seeds were run with each build, in turn. No answer contradicted its label.

| | waits were back after | the longest wait |
|---|---|---|
| Before | Never, in all three | Endless, 35.5 s, 34.5 s |
| After | Over 22 s, when the wave ended; 19.5 s; 19.75 s | 10.2, 10.1, 10.4 s |

**A wrong guess** was that every change costs more as the backlog grows, since the full-size run averaged only 16,000 a second. The gate was quickest when the backlog was longest.

A controller that sends every switch's changes in one session still waits for its own backlog after each refusal, since a submission keeps its order.

A backlog of *reports* that are each `after` another has another cause, which isn't mended. They never reach the gate, and the top of the leader's profile is still the [search for cycles](held-changes.md) among those that are held.
