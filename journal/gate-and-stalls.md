# The gate as a machine of its own, and stalls

## Out of the leader

The gate was some 50 methods of `Leader`, and could reach any field. It needs to read the order while it decides, since whether a change can be placed
turns on what is held.

| option | outcome |
|---|---|
| A trait that the leader implements, with `place` among its methods | On paper: the same tangle behind an interface, and the gate would call back into a leader that is calling it |
| Events only, with a copy of every `seq` and hold in the gate | On paper: a second sequencer, and work for every report while nothing is gated |
| **A read-only view in, a list of actions out** | Kept |

The view is out of date once a step is placed, so a call decides one run of passing changes and returns. The leader places them, lets reports in, and calls again.
That removed the fence which used to go up around each decision. It also lets the keys of a whole run be logged in one entry, ahead of their steps.

## Ranges in place of the fence

After a conflict the leader used to set every gateway's messages aside, progress reports too. Now the sequencer keeps only those changes from a position that touch
the line's destinations. The gate still notices any step that gets in its way, so the reservation can be imprecise without being wrong. It knows nothing of rewrites, and
is widened to everything if a report gets past it.

Timed changes can't pass each other. If one is kept off, all wait and the watermark stands still, since the reviewer takes everything below it to be placed.

These are 15 s of full-size `larkspur` on a quiet 32-core machine, one run each. Other work went into the same commits, so not all of the gain is the gate's.

| p50 and p99 in ms | 8139b30 | e7d5884 |
|---|---|---|
| All gated, seed 7419 | 4.5, 40 | 4.3, 23 |
| Every other switch gated, seed 311 | 7.9, and a fifth had no answer after 60 s | 3.9, 23 |

## Stalls

With 49 of 6,000 switches stale at a time, 69% of gated changes were `blind_spot`. The gate waited a second for a moment at which no switch on the paths was stale, and stalls last up to five.
A question is about the network when it was asked, so each candidate now carries that time, and a switch is blind to it only until it has reported past it.
The set then only shrinks, whoever stalls later.

Waiting for every source to pass that moment, stale or not, would be stricter. It would add a reporting period, 20 ms, to each gated change in a healthy network, and the contract doesn't ask for it.

The first version (e7d5884) walked each candidate's paths for stalled switches, and again at the end of each stall that it met. No answer was `blind_spot`, but at full size, with a tenth of the
switches gated, the whole wave had a median of 17 s and 23% of it was never answered. A trace at scale 0.1 showed about ten rounds a second. The walks made each take 100 ms, timed reports waited behind the
reservation meanwhile, and most of the work was on followers that were then dropped with their switch's first change.

| option | outcome |
|---|---|
| Walk beside the line, with no reservation | On paper: a report can lead the paths through the stalled switch before the change is placed |
| Never walk, and wait for every stall | On paper: one hung agent would hold every change for 15 s |
| **Walk 16 to a round, for a fifth of the time. The rest wait for the stalls to end, and then need no walk** | Kept |

`bench larkspur --scale 0.1 --seconds 14 --timed --if-safe`, one run each on a shared machine. Waits are of the whole wave. No answer was `blind_spot` or missing.

| | p50 | p90 | p99 |
|---|---|---|---|
| 10,000 a second, nothing gated | 32 ms | 49 ms | 54 ms |
| A tenth of the switches gated, the busiest among them: every candidate walked | 466 ms | 6.4 s | 9.8 s |
| The same, rationed | 45 ms | 4.9 s | 9.6 s |
| 20,000 a second, another seed, a tenth gated | 42 ms | 172 ms | 8.2 s |
| 20,000 a second, all gated | 5.9 s | 10.5 s | 12.4 s |

Not walking broad steps made no difference to these, but took away rounds of half a second. The long waits are the stalls themselves, and the wave's one silence of 10 s. The rationed version wasn't run at full size.

A hole turned up on rereading. A switch counts as known once its reports have positions, but a dry run was judged on the committed cut, which could still lack them. It now waits for the commit.

## Seqs from the gate

Numbering a change when it arrives would let a switch's changes be judged side by side, but one that is turned down would renumber all behind it, and one that steps aside could be overtaken by the next. So a switch's
unnumbered changes go one at a time, which is a round each. Other switches' changes fill the rounds.

A key is mixed with a digest of the step. Otherwise a key that is used again for another file would get the old file's verdict.
