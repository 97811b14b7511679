# The gate

`--if-safe` makes the log depend on a verdict, while the rest of the system only works because verdicts depend on the log.
Two changes that loop only together must not both pass, across shards and across a failover.

## What rules out the simple answers

One gated change at a time is too slow. Under Zipf traffic the busiest switch sends about 2,000 changes a second, and a
commit alone takes about a millisecond, so even one switch's changes must be pipelined. Locking each change's prefixes
fails on the footprints: a filter replaces whatever had its id, so without the tables it overlaps everything, and one
change in twenty is a filter.

So candidates go in rounds, and the shards judge each as if every candidate before it had passed.

## The first two designs

**Check, then admit.** A round is judged on the latest committed cut and taken back. A candidate that overlaps a step placed
meanwhile is void, and after such a conflict rounds go behind a fence: nothing else gets a position until the round is decided.
**Decide in order** fenced every round. On `peer` at scale 0.1 with safe changes only, they were level: over three alternating runs
with everything gated, p50 was 8.8 to 9.7 ms against 11.0 to 13.2, and p99 13 to 32 ms against 15 to 23.

On full-size `larkspur` the first had a p99 of 89 ms with no broad changes, and with them it fell behind (16,000 a second, p50 893 ms).
A change waited for the round before its own, for that round's commit, for its own round, for its own commit, and then to be judged again.

## The line

A conditional log entry would give a change its place at once, have the shards judge it there, and drop it if it fails. Logging the
condition buys [little](#the-conditional-entry-built), though: the wait is a commit and a judgement in either order, and an undecided change may be forgotten. It would
also make every cut wait for the shards. So the order of undecided changes lives in the leader's memory, as a *line*:

- Rounds overlap. Each spells out the uncommitted steps and the line before it, so it needs no commit and no earlier round.
  A replica keeps what it has applied, as a cache, and the feed then only confirms it.
- A change that passed is answered at its commit. No shard judges it again.
- When one drops out, the rest keep their order, and are judged again only for the headers that it reaches.
- The line only *screens*: it passes over expected findings and stops at the first other one. The verdict of a change that fails is worked
  out beside the line, on the cut that it would have followed.

These are from `hopcheck bench larkspur --if-safe --recheck 0`, one run each, with the variants of `experiments/gate-designs`. The wave has its
broad and its unsafe changes. Each unsafe one is turned down and sent again with `expect`, while its switch's later changes are held.
Every answer matched its label. The machine had a load average of 65 to 90 from other work, which was kept to 12 of its 32 cores.

| design | scale 0.25, 4 s: p50 | p99 | half gated: p50 | p99 | full size, 6 s: p50 | p99 |
|---|---|---|---|---|---|---|
| **the line** | 5.1 ms | 23.8 | 5.2 | 21.2 | 5.7 | 77 |
| check, then admit | 13.0 | 49.9 | 9.8 | 42.1 | 232 | 1,546, and it fell behind |
| one fenced round at a time, ahead of the log | 4.8 | 25.7 | | | | |
| overlapping rounds that all start over | 4.8 | 28.0 | | | 5.1 | 91 |
| the line without screening | 4.9 | 24.8 | | | | |

Not waiting for the log, and not judging twice, is the clear gain. At these sizes single runs can't tell the other refinements apart. They were
built with a slower engine, when the wave was near the gate's capacity. The engine was getting faster meanwhile, so this is a history
and not a comparison:

| full size | answered a second | p50 |
|---|---|---|
| Overlapping rounds of 4,096 that all start over | 783 | none |
| A line of 1,024, judged again only where it must be | 11,976 | 956 ms |
| With screening | 13,377 | 711 ms |
| Nothing is built on a suspect, and only one replica is asked | 19,921 | 10 ms |

The first collapsed because each of 30 refusals a second threw away up to 32,000 judgements. In the third, a trace showed one unsafe default route screened
five times, once for each refusal ahead of it, and partners spending 8 to 15 ms before they gave up a step as slow.

## Overtaking

Decisions are in order, so a step that was slow to prove safe held up every gated change: p99 was 225 ms. A trace showed two causes, about equally
often. A screening was slow, or a round sat on a replica behind the full verdict of another step.

| option | outcome |
|---|---|
| Let only other shards' changes pass | On paper: filters go to every shard, and hold their switches, so about 40% would still wait |
| Pass a change that is safe with and without the slow step | On paper: unsound. It may mend a fault that the slow step then brings back |
| **Judge the slow step beside the line, and again for what overtook it** | Kept. For 400 overtakers in one shard, taking all uplinks down costs 2.4 ms again against 15.7 in full, and a one-sided deny 1.5 against 11. One case of 127 cost more, 18 ms |

A round that is stuck behind other work is also asked again of the partner. Shards now report what a filter or group reaches, so a refusal no longer makes the line
wait a round at its next filter.

Four wrong turns:

- Asking every held-up round again was a livelock on a busy machine: one step was judged 4,809 times. Now only the first round is, once.
- Steps were set aside after 1 ms of work. Most take under 10, and leaving and returning costs two rounds. The limit is now eight times that.
- Not setting steps aside while the line is long had them judged again for each refusal ahead of them.
- Every step over many classes yielded to the slow one. Busy prefixes are such steps, so the list of those that yield filled in 80 ms, and overtaking was worse than none.

The promise check doesn't reach overtaking, since its network has rewrites. The tests of `cluster` do, and fail if the overtakers, their reach or a lost witness are ignored.

## The conditional entry, built

It logs a change first, has it judged after the commit, and answers at once, since the outcome follows from the log. The machine was shared, with a load
average of 25 to 160, and p99 of the same build ranged from 159 to 1,388 ms. So `experiments/gate-designs` also plays the wave through the real leader and
replicas on a clock that counts only CPU time. In its *slower* runs, work beyond 15 ms counts ten times. All figures are p99 in ms, for 15 s of full-size `larkspur`, with its
broad and unsafe changes. Every answer matched its label.

| | seed | the line | without overtaking | conditional entry |
|---|---|---|---|---|
| Cluster, load about 25 | 2 | 19.7 | | 17.5 |
| Cluster, load 32 to 45 | 11152 | 67, 78 | | 34, 90 |
| Virtual clock | 2 | 8.4 | 8.7 † | 10.6 † |
| | 11152 | 27, 28, and 9.4 † | 10.7, and 11.3 † | 15.1 † |
| Virtual clock, slower | 2 | 41 | | 126 |
| | 11152 | 41 | 270 † | 223 † |
| Virtual clock, half gated | 11152 | 7.7 | | 8.8 |

† On a commit from 20 minutes earlier. The line's 9.4 also let 256 steps yield, not 32. Why seed 11152 then became slower with overtaking wasn't traced.

While no step takes more than 40 ms the designs are level, and the entry's median is 0.2 ms better. The line stays because an entry's place is fixed, so nothing can overtake
a step that is really slow, and because undecided entries would hold up every report's position.

## A part that cost more than the whole

Seed 58771 had a p99 of 1.6 s on a cluster, and I had put that down to only one slow step being out at a time. That was wrong. `experiments/gate-designs 1 58771 15 trace`
showed the time in the *second* judgement of an overtaken step, which stands first in the line. Taking a switch's uplinks down, with the black hole expected, took 32 ms in full.
Judged again for 37 prefixes it took 156, and 85 of those in one busy /22.

The full judgement had found its black hole in an earlier prefix, and then passed over every expected one. The second began with no witness, and the /22 came first. Its sketch left room for a
black hole that none of its hosts had, so each host was tried.

| option | outcome |
|---|---|
| Merge the overtakers' hosts into their common prefixes | My first guess. The hosts took 0.03 ms each, and the cost was in a prefix that was whole already |
| Let the second judgement be overtaken too | On paper: a busy prefix is in every next one as well, so it doesn't end |
| Only screen the second time | Exact only if every expected kind has a witness elsewhere, which fails for a change that expects all three |
| **Tell the shards which kinds have a witness outside what was overtaken** | Kept |

| virtual clock, p99 in ms | before | after |
|---|---|---|
| Seed 58771 | 152, 60, 31, 28 | 15 |
| Seed 11152 | 27, 28 | 9.9 |

The spread before is the machine's: a stall that lasts a little longer takes in the hundredth change. The random comparison had never judged a part of a shard's scope. It now judges each step in two parts too.

## Retries, and expected changes

Attempts for one `seq` were judged one at a time from the front of the queue, so 3,000 of them held up everything. They now wait elsewhere, and share a verdict whose
cut is no older than their arrival. A change with `expect` was only screened, so it could be recorded and then be `too_complex`. It is now judged in full first.

## A wrong guess about the fence

At first the leader just stopped reading from gateways while the fence was up, on the idea that the links' queues would hold
what came. Those queues have 16 messages, and each gated change is a message. So a round took in 16 changes, and a half-gated
wave on a busy machine ran at 9,500 a second with waits of 2.4 s. The leader now keeps reading, and sets up to 16,000 changes
aside.

## What has to be in the log

A candidate uses up nothing until it is placed, so a new leader can forget it. Two things can't be forgotten:

- **A refusal.** A paused gateway can wake up and deliver its copy of an attempt after the client was told, through another,
  that nothing was recorded. So turned-down attempts are logged before they are answered.
- **Which attempt made an edit**, since an edit has no `seq`. That is logged just before the step. A new leader drops any such
  note whose position the log never reached, and logs that before it places anything.

## Blind spots

The engine answers whether an altered path meets a blind switch by walking each touched class, before and after, in the pass that judges
the step. It passes over routes that a changed port, group or link leaves alone. Past 512 classes and 50,000 states it says yes without looking. A limit of 500,000
states alone stalled a half-gated wave on the virtual clock, where held reports are blind spots. With the present limit one of two such runs still didn't finish, and was in this walk:
it had no bound on its symbolic work over all classes. They now share the limit for one. That run wasn't repeated.

Going through every way that a report can be refused found five holes. A repeat with other operations made no blind spot, nor did a refusal during a load
or after an edit. A malformed line overtook the good line before it, which then passed for the mended one. A resync below a held report cleared the
switch. And a refusal was answered up to 100 ms before it was logged, so a failover forgot it.

The promise check then showed an older hole of the same sort: a change was refused as skipped by a resync that a failover lost, and a copy
of it was recorded. Such refusals now wait for the log too.

A repeat with other operations leaves no gap, so the switch's next change proves nothing: an agent that restarts its numbers has five reports
refused and the sixth accepted. The switch stays blind until those operations are recorded, or it resyncs. That promptly closed the gate for good in
the promise check, whose clients had never mended such a report, and its client with a 60 ms deadline never heard why, since the gate
waited a second first. The gate now waits only for what can clear by itself.

**How often it closes.** `experiments/blind-spots 1 4029` tries a tenth of the timed wave's changes against the switches that are stale at the time, 49 of 6,000 on average.
Of 7,973 narrow ones, 2,366 pass at once, 83 after a wait, and 5,524 are `blind_spot`. So are 61 of 62 broad ones. An earlier run on a cluster had 50 of 90. It is the rule that is wide, not
its test: a route over all uplinks has hundreds of switches on its paths, and one switch in 120 is stale.

That led to [waiting past the moment of asking](gate-and-stalls.md).

## Dry runs

100,370 lines of the wave, with 100 broad and 154 unsafe, took 1.35, 1.12 and 1.00 s on full-size `larkspur`, at a load average of 120. A fourth run was compared with the labels, and all matched.
An earlier engine took 1.8 to 2.1 s. About half a second is reading, sending and printing. A long run
goes to one replica of each shard, and is taken back only after it has been answered.

With 300 short ones a second the wave's p99 was 10.5 ms, against 10.2 ms without, and their own was 11.1 ms. Another run had 97 ms, and so did its commits. A base
was being written to the same disk at about that time, which may be why.

## Reference

The details that the manual leaves out. Screening, and overtaking as it is described above, have been [replaced](gate-by-conflicts.md).

### Judging at the change's own position

A gated change must be safe on the very cut that it is recorded after, although other changes keep coming while it is judged.
Gated changes are judged side by side, each on top of those before it. One is decided once no undecided one before it shares its switch, its submission or a destination.
A filter, group or port counts for every destination until the shards have said what it reaches.

When one drops out, or a report is placed ahead, those behind it are judged again for the destinations that this alters, and unnumbered ones are numbered anew.

The lines of a submission keep their order. The only ones that later lines overtake are those that wait for something else: for another change, a blind switch, an agent or a reading of their ports.

| when | the gate |
|---|---|
| A broad change takes more than 40 ms, or one shard has shown that it will fail | Sets it aside. Other submissions' narrow changes go ahead of it. If it fails, it is turned down on the cut at which it stepped aside. If it passes, it is judged again for the destinations that those touched |
| A narrow change is slow | Holds those that conflict with it. One that has been held for 10 ms, and holds up others in turn, is set aside |
| Either, but the network has rewrites, 32 broad changes are aside already, or the change has needed a reservation | Lets it hold up all that conflict with it |
| Ungated changes get in the way of a gated one | Reserves the destinations that it is judging. Ungated changes for those wait, for 100 ms at a time unless a gated step needs longer, and all others go on |
| A report brings a rewrite to a new target | Has every undecided change judged afresh |

A timed change that waits holds up the timed ones behind it.

### Retries

Attempts for one `seq` are judged one at a time, and hold up no other change. Those with the same line share a verdict.

`"recorded": false` must be final, although a paused gateway may deliver a copy of the attempt later. So the log remembers the
attempts that it turned down, each with the number of its verdict in the [history](../docs/history.md), and a copy gets that verdict. If retention has dropped it, the copy is refused.

To tell whether a change that is sent again has been undone, the leader reads its switch's later changes from the ledger. Every retry first waits for an entry of the log,
since a deposed leader would lack the latest. The log remembers which line of which submission each gated step was, since a later line of the same one may not count.

The refusal of an edit is remembered by its `attempt`. So is the outcome of an administrator's other calls: intents, waivers, `undo`, alert settings, a word on switches,
a verifier's retirement and a revocation. The leader looks the attempt up before it checks anything, logs the outcome in one entry with what the call did, and only then answers.
So a call that was rejected and then corrected needs a new `attempt`.

A dry run's refusal also waits for an entry of the log, since a deposed leader would lack the latest edits.

The leader has the latest 65,000 of each kind in memory. Older ones go to the ledger's **shelves**, 512 at a time, and last as long as the segment that they land in.
Each log node keeps a Bloom filter over each shelf, so a new line needs no reading. For one that a filter lets through, the leader reads a block of each segment until it finds the attempt,
and takes nothing from any gateway meanwhile, which keeps all lines in order. A filter takes 2 to 64 MiB. It lets through about one new line in 50,000 with up to 16 million attempts retained,
and one in a hundred with 50 million.
