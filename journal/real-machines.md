# Real machines

Nothing had run on more than one machine since 0.5.0. These questions were written down before any machine was borrowed. One machine can't answer them: its processes share a clock, a kernel and 32 cores, and a killed process keeps its unsynced writes.

1. Does the timed wave keep 100 ms with the switches on many machines, through the loss of a verifier and the leader? [The last answer](thousand-machines.md) was 0.8 s on 50 machines, and 2.5 s on 1,000. Try 50 first, and 1,000 only if 50 leave that open.
2. Do the promises hold across three sites, with delay, loss, power cuts and a lost site, under load? How long is the wait when a site goes, or a node turns gray?
3. Does the rate grow from 4 to 32 verifier machines, and do five regions keep 100 ms? [The last answers](five-regions.md) were 30% of linear, and 140 to 341 ms.

## Method

The machines are virtual, on shared hosts, and all traffic has TLS and goes through tunnels that use the machines' own cores. A round trip takes 1 to 2 ms at best.
**The hosts were busy:** a machine often lost a third of a core or more to others, and some lost half of all their time. So these figures show what breaks on bad machines, and not what good ones reach. Each is one run.

## 1. The timed wave from 50 machines: no

Three log nodes of 4 cores, four verifiers of 6 and four gateways of 4, on 9cc9a3a6. Full-size `larkspur` (seed 16301) ran for 30 s with a clock error of 2.5 ms. A verifier was killed at 10 s, and the leader at 20 s.
[The method](thousand-machines.md#method) is otherwise the last one's. Each cell is the range of single seconds' p99s, in ms.

| run | 0 to 10 s | the verifier dead | the leader dead too | `unchecked` | late findings that were overdue |
|---|---|---|---|---|---|
| Defaults. The next leader had lost half of its cores to the host | 124 to 471 | 116 to 1,196 | 6,885 to 15,691 | 9 | 7 |
| Idle cores kept spinning | 133 to 286 | 143 to 733 | 1,080 to 4,141 | 0 | 6 |
| Three threads for each gateway, in place of one | 133 to 1,579 | 1,134 to 8,499 | 1,814 to 5,280 | 16 | 11 |
| Defaults on d6143524, which has [rounds](rounds.md), on other machines | 98 to 362 | 131 to 620 | 1,746 to 3,134 | 22 | 5 |

All 600,708 changes were answered in each, with no wrong label, phantom or missed fault. But the target is missed by far, so we didn't borrow 1,000 machines: 50 had answered the question.

- **The leader is nearly full at 20,000 timed changes a second,** and its cost goes by messages. Each gateway thread sent progress every millisecond. With 4 such threads the leader's was 45% busy, and with 12, 70 to 82%.
  Our first guess was that a gateway's one thread was the bound. More made it worse.
  Gateways now gather progress for 3 ms when the leader is busy. The last row's leader was still 52% busy, so we can't show that this helped.
- **A leader that had lost its cores stayed leader,** though a follower could keep up. It now [hands over](gray-failures.md). But the host took most from whichever machine led, so a handover may only move the trouble. The last row had one, during the load.
- **After the leader's death, acknowledgements stay seconds behind** in all four runs, while its successor's thread is only about half busy. That is untraced, and comes first.
- **After a failover, rewinds take minutes.** They kept half of each verifier's cores busy for over a minute after the wave, and thousands of steps were given up as crowded. The oldest case was then 174 and 251 s old.
  We first blamed the sweeps for those cores. Call graphs from one machine show 93% of the pool in reviews: two thirds in rewinds, and the rest in weighing alarms. The largest part is `Engine::weigh`, which walks class by class.
- Keeping idle cores spinning hid the hosts' slow wake-ups on some machines, and cost others their share of the host.

## 2. Three sites

Five log nodes of 3 cores, in sites of two, two and one. Each site had a verifier of 4 cores and a gateway of 2. Sites were 4 ms apart, and the clients were outside them all.

**On c7caec22 no answer was wrong and nothing was lost, but `OnlyTime` broke.** `hopcheck-promises remote --seconds 230 --seed 16311` ran with 0.5% loss between two sites, through these:

- a site cut off, cut off one way, and cut off from one other; a site paused, and one that lost 15% of its packets;
- a power cut of a site three times, once with its disks wiped; of all log nodes three times, once on slow disks and once while all verifiers were paused.

It checked 104,393 positions, 30,493 witnesses and 67,576 owed verdicts. Afterwards a full `faults` didn't return within eight minutes, on an idle cluster of 960 rules, nor under a new leader. One sweep of the whole history was running.

[Its reviews of lapses](sweeps-by-last-hops.md) each read the tables from a log node four times, and were moved to snapshots. **That wasn't enough.** With the same seed and faults on an unoptimised build of 5d737f19, `OnlyTime` broke in the same four ways, and `faults` still hadn't returned seven minutes after the load. Every other promise held, on 104,164 positions.
One shard's sweep took about four minutes. The other was 10 to 15% busy and waited for a log node, in `lapses::net_change`. That network has no premises, so `KeptTables` lacked the lapse's cut: the lapse was from an earlier sweep, or was the oldest of over 64.
By reading, a cut that has once been read from the log should be kept too, and the one to drop is the least recently used. Neither was tried.

**A lost site.** `larkspur` at scale 0.25 ran 10,000 changes a second, and the leader's site was cut off for 3 s. The p99 was 69 to 209 ms in calm seconds, and 611 in the second of the cut. It came to 1,302 for four seconds after the site was back. All answers were right.
The median was 54 ms even at 100 changes a second. We put that down to five round trips of 5 to 8 ms, and the hosts' slow wake-ups, but didn't trace it.

## 3. More verifier machines, and five regions: no

Three log nodes of 8 cores, six machines of 8 that each had a gateway and a share of the switches, and verifiers of 2 cores. The build was an uncommitted one between aaf69095 and 6bfdcd8a, with rounds.
`experiments/many-machines` played `larkspur` at scale 0.25, with 20 broad changes a second and a connection for each switch. Each rate lasted 8 s, after 16 s at the lowest. No answer differed from its label.

| changes a second | p99 in ms: 4 verifiers | 32 | 32, on a leader that lost half of its cores |
|---|---|---|---|
| 20,000 | 129, 238 | 101, 189 | 461, 456 |
| 40,000 | Endless | 169 | 425 |
| 60,000 | | 203 | 524 |
| 90,000 | | 291 | 509 |
| 135,000 | | 4,282 | 3,302 |

No rate kept 100 ms. Eight times the verifiers kept up with two to five times the rate, and were then a third busy at most, of the two that we looked at. The waits came before the acknowledgement, and the leader's machine lost 2 to 4 of its 8 cores to its host.
So this finds the leader's limit on bad machines, and not the bound of what every shard copies. On better machines, 32 verifiers once held [259,000 to 311,000](five-regions.md#a-third-time). We didn't run that build here, so a regression isn't ruled out.

**Five regions** on the 32 verifiers loaded 241 million rules in 202 s, and then **didn't keep up with even 20,000 changes a second:** 21% of the first 8 s had no answer. The two verifiers that we looked at were full.
They were also running an audit and a sweep, which our polling of `status` probably started. The last test had 72 cores in machines of 6, and a p99 of 21 to 66 ms at this rate. This one had 64 in machines of 2. Repeat it on the earlier layout before blaming the engine.
