# Following faults from opening to clearing

The survey that this page arrives at has since been removed: see [paging](paging.md).

## The problem

An operator wants each root cause to open once, with the change to blame, and to clear once, with the change that mended
it. The list must equal an audit, survive every failure, and cost the verdicts nothing.

Verdicts don't hold this. One has a single witness of each kind, so a change that opens five causes names one. A change
that mends is plain `safe`. And a safe change can open a cause: a null route that becomes an empty port list loses the
same packets at the same switch, so no finding is new, but the audit words it differently.

## Options

Only the last was built. The others were dropped on paper, so their costs are estimates.

| option | why not |
|---|---|
| Each shard counts, for every cause, the classes that have it | Every shortcut in the engine proves that nothing is *new*. Counting also needs what *ends*, class by class, for each of 20 broad changes a second. It lies on the verdict's path, and the counts must be rebuilt or handed over with every move of a range |
| Each shard keeps one witness for each cause, and looks for another when it dies | The search is an audit of the shard. The wave mends a broad fault every few seconds, on all shards at once |
| Audit the shards over and over, and compare | An audit occupies one replica of every shard, which is the one that dry runs use, and with one replica it stops verdicts. It has no blame, and misses what opens and clears in between |
| **Replay the ledger on the leader, for a few headers, and let audits correct it** | Chosen |

The replay is a function of the log, so there is nothing to hand over: rebuilding a verifier or moving a range doesn't
concern it, and a new leader reads one blob and goes on. `faults` runs a real audit, so "equals an audit" holds by
construction, and the tracker only has to supply history.

## What keeps it cheap

- One header has no symbolic work, and its engine needs only the routes that cover it and the filters that match it.
- A probe is looked at again when a step touches a switch on one of its witnesses' paths. Other steps that touch its
  address are looked at only while a budget lasts, and otherwise once at the end of the round.
- A round is followed by a pause four times as long, up to ten seconds.
- Background audits wait for a quiet minute on large tables. The first idea was to audit right after a load, to find the
  base's faults, but that is exactly when a wave begins.

## Exact history in large tables

At first only tables of up to 20,000 rules got an audit after every step. In larger ones a fault with more than eight
destinations could seem to clear early, and its alert was resolved and fired again.

| option | outcome |
|---|---|
| Let unsafe verdicts name the openings | Not enough: a safe change can open a cause, and so can a header that becomes wanted |
| Confirm each clearing with an audit of one cause, from its switch's own rules | Not built. A deny on a switch with 700 denies has 700 places to look, and the wave clears dozens of faults a second |
| A second full engine on the leader | Not built. It is over a gigabyte and half a minute of a core, just when a wave begins, and a broad step still needs a whole audit |
| Audit only what each step touches, and clear a cause when no probe shows it elsewhere | Built. On 1,500 random networks at least 8 had a wrong history: a cause stood, unprobed, outside what the round touched |
| The same, with an extent for each fault: the destinations of the steps after which it was seen | Built. On 1,500 random networks every fault of narrow steps has exactly the history of an audit after each step. But a fault of the base or of a broad step had no extent, so its clearing was a guess |
| **The same within each of 16 parts, which know all the causes that stand in them** | Chosen. On 1,200 random histories every fault is exact, with or without a new leader after each round |

A step changes causes only where it touches. Each part keeps one witness for each of its causes, so a cause is looked for again only
when a step touches that witness and the cause no longer shows there. An extent is never more than the part. A cause clears when it goes from its
last part. Small tables are the case of one part, which removed the separate rules for them.

No engine stays loaded between rounds, so the leader holds 8 parts at most, and only while it works. The price is time. At 48 million rules, with a
load average of 120 to 150, `faults` took 6 s after the load, 23 s after a rack lost its uplinks, 23 s after their repair, and 10 s after one null route. All
nine faults of the outage opened and cleared at the right steps. Alerts wait for the survey too, where probes used to raise them at once.

What the parts know isn't stored, since it can be worked out again and would make the register several times larger.

That couldn't keep the wave's pace: each of 20 broad steps a second can end or open a cause anywhere, and an audit takes all shards
seconds. The next section replaced the extents, and the loading for each round.

The test of this found a fault in a new shortcut of the intents' audit that 3,000 seeds of the random comparison had not.

## Exact history in a wave

[`fault-histories`](../experiments/fault-histories) holds a cluster's histories against the faults that the wave planted. At full size, with probes, 280 of 340 were
right, 46 were missed, and 14 had another change, or none, for their repair. They were listed after 11 s (median), and up to 18 s. In another run `faults` hadn't
answered over a minute after the wave.

| option | outcome |
|---|---|
| Let verdicts name the openings, and probes the clearings | What the probes did. A safe step opens a cause when a cycle shrinks, when a header becomes wanted, and when an entry that was already inconsistent meets another deny. An unsafe one shows one cause of each kind |
| Prove from one switch's rules that its cause is gone | Not built. It works for a null route or an unlinked port, but not for a switch with 700 denies |
| Follow causes in the verifiers | Not built. It lies on the verdicts' path, where a look at a new cause takes up to 0.2 s |
| **Keep the parts loaded, and audit only where the charts leave room for a cause that isn't known** | Chosen. It needs no message, and nothing to hand over |

The charts already say that a path with no defect has no fault. What was missing is that most defects can be only one cause: a switch with no route is that
cause and no other, and a climb between two switches is that cycle. Once it is known, the defect is passed over, however many classes and steps meet it. Only a
deny needs a walk, and that starts from the entries upstream of both the defect and the change.

Extents went away. A cause that loses its witness is sought in the whole part, by the same means, in about 10 ms.

Thread CPU time for 10 s of the wave in single shards of `larkspur` (seed 14400), from `shard-upkeep FOLDER SHARD watch` on a machine with a load average over 50:

| change | shard 0 | shard 12 |
|---|---|---|
| Survey each site from the entries upstream of its defects | 106 s | 14 s |
| Pass over switches that nothing comes to. Stop at a site's only cycle | 5.4 s | 4.7 s |
| A site for each kind, so that a loss doesn't widen the search for a deny. Run the exact core from the site's entries only | 3.4 s | 0.8 s |
| Try one header for a cycle, and choose for each large family whether known lists are left out | about 1.3 s | 0.7 s |

The last took three wrong guesses. In two pods' aggregates, a survey suspected each of 13,000 hosts, which took up to 12 s. I blamed the focus on one filter's
headers, which hides the fence, and then the known lists that were kept in. It was the opposite: an earlier class had switched the auditor to leaving them out, and a pod's
switch without its list then seemed to deliver what its seven neighbours deny. Ordinary audits could go wrong in the same way, and now choose too.

A shard of `mesh` takes 0.3 to 0.5 s for 5 s of its wave. A count of all that stands in a part takes 0.1 s, where an audit takes 1 s. The shards' audit still does without the
charts, so that it stays a second opinion.

On a cluster, all 340 were then right, and listed after 2.1 s (median) and 6.3 s at most. An earlier run had 4.1 and 6.2 s. The first score was 382 of 493, and the fault was
the scorer's: a handover's loop is mended by the neighbour, and no audit lists a null route at an address's own home, which leaves it unwanted.

The watch agreed with an audit after every step on 11,500 random histories of four sorts.

### What it costs the verdicts

The machine had a load average of 100 or more for this table, with 18 of its 32 cores kept for builds. Each figure is the p99 of one wave at full size.

| the leader | p99 |
|---|---|
| Follows probes, as before | 6.7, 22 and 29 ms |
| Surveys on 8 threads | 19, 55, 64 and 86 ms |
| The same under `SCHED_IDLE` | 203 ms |
| Surveys on 4 threads | 60 ms |
| Has its survey kept on the busy cores, where it never finished loading | 20 ms |

I suspected a lock that a starved thread held. But the threads of every node, verifiers and gateways too, spent three to four times as long waiting for a core as running, and the log's
nodes were in uninterruptible sleep only for their syncs. So it looks like plain want of cores, which a low priority doesn't mend. The survey now takes an eighth of the cores. That is barely enough: at a load average of 20 it stayed 15 to 18 s behind.
That run's p99 was still 26 ms, with its worst second during the survey's loading, so want of cores may not be all. A last pair at that load had 24 ms with the survey and 31 ms before it. They haven't been compared on an empty machine.

The wave stores the register every second, so it is now deflated.

## Blast radius

At 6,000 switches an audit lists one address for each cause, and `prefixes` was the length of that list. A rack with no default route ranked as a lost host does.

| option | outcome |
|---|---|
| Walk one header of every class | Not built. It is about a millisecond for each of 2.5 million classes |
| Sample classes | Not built. It misses a fault of a few hundred prefixes, and can't choose the other fields |
| **Count the classes that the audit's own sketches leave room for** | Chosen. That rack counts 2,463,399 prefixes, and the hosts behind it 428. The audit still took 3.1 s |

The count can be too high where filters keep a prefix's packets from a fault that stands for other prefixes. How often was not measured. Entries are
still counted for the witness's header alone.

## Waivers

A waiver could be looked up by each shard, or applied to a finished verdict. The first makes a verdict depend on a clock
and on when a replica heard of it. The second can't work: `expected` needs a proof that *every* new finding is covered,
and a verdict has one witness. So the leader copies the waivers in force into each step's `expect`. Only those that
overlap the step's routes are copied, since 100 waivers of 60 bytes on 20,000 steps a second would be 120 MB/s.

## `diff`

At full size, the diff of one deny for a /22 on one rack hadn't ended after 40 s, and that of 26 changes to host routes was too complex.
Every class that shifted was compared from all 6,000 switches, through all their lists. It is now compared only from the switches
whose packets can come to a changed one, and the two take 1.1 s and 0.6 s.

The diff of one downed uplink still hadn't ended after 40 s. The guess was that reading all tables took the time. In 11 of 15 shards the comparison took under
50 ms. In the other four, each class behind that rack took 2.4 to over 4 million diagram steps, which the limit on work didn't count.

| change | effect on those four |
|---|---|
| Count diagram steps, and run 8 parts at once | The command ended in 8.6 s, but incomplete and with nothing listed |
| Ask a sketch from every entry whether any delivery shifts | It gave up on just these classes. Dropped |
| Compare the entries' route lookups first, without their own lists | 0.4 to 2.5 million steps a class. Still incomplete |
| Keep 32 times as many sets between classes | Complete, in 0.2 to 6.7 s. Most classes repeat the one before |

Taking all of that rack's uplinks down also showed an ordinary verdict that was `too_complex`. For each of 275 hosts the sketch from every entry gave up, and
left loops to the exact core. Cutting each class in two, as audits do, gave the right answer but hadn't ended after 25 s. None of those hosts has a cycle even with
all filters gone, and checking that first brought the shard to 0.24 s. Both are kept.

The uplinks of all 168 switches of three pods were then taken down and up, in three shards. That run was stopped in the shard that holds the pods' IPv4 hosts, and repeated
there for 16 aggregation switches only.

| step | took | because | now |
|---|---|---|---|
| An aggregation switch loses its uplinks | 17 s | 300 misfits were too many to judge apart, and their family left 13,000 hosts to a sketch each | 0.06 to 0.15 s, with 4 misfits allowed for each block |
| One of them gets them back | over 25 s | The sketches of 27 hosts gave up, and each was cut into 20 pieces | 1.5 s, with ten times the room for a host's precise sketch |
| Two racks, for IPv6 | 0.8 and 1.8 s | Hundreds of hosts were left to a sketch each | Not measured again |

## Reference

The details that the manual leaves out, as of 413c3f24.

### When a fault opened and cleared

The log's leader replays the log behind the verdicts, and keeps what it learns in the log. That survives a new leader, a restart and
any change of shards. It uses one thread, and after each round it rests four times as long as it computed. So it takes a fifth of a core at most,
whatever happens, and falls behind instead. [Alerts](samples-and-alerts.md#reference) don't wait for it. It keeps a history for 10,000 open faults.

**Tables of up to 250,000 rules** are audited after every step, so the history is exact. The tracker works in rounds, and one round does that for two seconds of processor time at most, and not at all if it is 20,000 steps behind.

Past those limits, and **in larger tables**, it follows **probes**: the headers of unsafe verdicts' witnesses, and up to eight for each open fault. It loads
only their rules. A fault opens with the change that first broke a probe, and clears with the one that last mended one. Other headers may have had it
earlier or later, so those moments are marked `unsure`, and printed with "perhaps". A busy round dates a clearing only within 50,000 steps of the opening, and after some seconds' work it dates nothing.
Under a heavy load, rounds are 10 to 20 s apart.

An audit by the shards corrects what probes can't know. It runs on each `faults`, after a minute of under 200 changes a second
(a second, if the tables are small), and every ten minutes. Apart from `faults`, audits take a tenth of the time at most. A new base is audited at once if alerts are on or its faults are asked for. Until then:

- A fault that a safe change opened isn't known, as when a null route becomes a dead port.
- A fault may seem to clear while other headers still have it. The audit takes that back. If the fault has opened again
  by then, its history may show two lives where there was one.
