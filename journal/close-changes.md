# Every order of close changes

## The problem

Swapping close changes two at a time still missed 2 of 62,133 violations. The checker also excused a miss whenever a
change within twice the clock error had an alarm of the same kind. With that excuse gone, 5 more of 10,735 were missed.
All are seeds of the test with changes 3 ms apart, and all are pinned now. The causes are read from their traces:

| seeds | what happened |
|---|---|
| 5681, 6164, 293 | The change was suspected, and the suspicion withdrawn. A rewind followed two findings of each row through the close changes, in the clocks' order. Those didn't last, and another header's or entry's did |
| 177, 385 | The finding was new only with a pair swapped. It was dropped on purpose, as the neighbour had an alarm of its kind. But that alarm showed another finding |
| 186, 204 | The true cut differed from the clocks' by more than one swap |

Reading the code for an argument found two more that no seed had shown:

- **"Two idle steps commute" was false.** `a` moves from `b` to the exit, and `b` from the exit to `a`. Each is idle in
  that order, and the other order loops. The loop can hide a standing fault, which is then new again.
- **"Idle" was false too.** The flag came from whether a sketch saw an outcome change. But a sketch ignores the losses
  of unwanted headers, and most new denies are cleared with no sketch of the changed door. A test that holds the flag
  against the exact core failed on dozens of the first thousand seeds. A filter now counts as a stir. So did an unwanted
  header at first, but most of a rack's prefix is unwanted, and that left few steps idle. Now it is the step that may
  make the header wanted that keeps the others from being inert.

## What can be promised

Whether some subset of k changes makes a finding new is as hard as satisfiability, so there has to be a limit on k. The
limit was eight that matter to one header. [Crowds](crowds.md) has what replaced it.

"None missed" and "no phantom" can also contradict each other. With a clock error of 1 ms, let `s` make a loop at 0 ms, `m`
end it at 1.9, `x` bring it back at 3 and `y` end it at 4.5. In the order `s x m y` it stands for 6.5 ms. In the order
`m s y x` it never exists, and the clocks allow both. A late finding is only promised to be real up to the clock error, so
it is reported. It never makes a verdict `unsafe`. About one dense random trace in 4,000 has a late finding
for a loop whose cycle was never whole in true order: see the [promise check](promise-check.md#after-the-fixes).

## The options

- **Close changes as variables of the decision diagrams.** One walk would cover all orders. Not built: every guard and
  fan would need a second form, for a case that is one change in a thousand.
- **Report whatever stands afterwards**, as an audit does. Nothing would be missed, but every standing fault under a hot
  prefix would be raised again all day. Not built.
- **Try each allowed cut, and leave out the changes that provably don't matter.** Built. The proof is in
  `rewind/src/inert.rs`, and the same one lets a rewind skip the steps that a late report can't affect.

A first draft of that proof used only "the late switch isn't downstream of the step". That fails for the step's own close
changes, and for late reports that an earlier rewind has seen but the step's flag hasn't. Flags can't be brought up to
date, as a rewind goes to one replica. So a flag always speaks of the step's own cut, and every late step counts as a stir.

A report can also come after the steps just before it have been reviewed, with nothing placed in between. Its stamp
doesn't call it late, so the reviewer has to. A scripted test caught that.

Each of two changes that make a fault together is now blamed. Telling that the neighbour's alarm shows the very same
finding would need the published witness in the shard, and either may really be the cause.

## The limit on cuts

With one limit for all sizes, and a broad change's cut counting eight times, a large share of the dense random traces
met it, and 2 of 19,691 violations were missed (seeds 20741 and 22391). On a few switches nearly every change is broad,
and no cut is dear. The limit now grows as the network shrinks, and both are found.

## A change that wasn't close

A real black hole was once `unknown` (`clock`), with a clock error of 1 ms and the nearest related change 3.3 ms away. No test could fail on that: they all looked for phantoms and misses, and `unknown` is neither.
A probe asked of every `clock` verdict whether any change that may touch its header was within 2 ms. In 1,500 random traces with changes 3 ms apart, 31 of 179 had none, and all 31 were late reports.

A late report's cut has changes that were installed after it, so the witness was weighed as of the latest of those, even one for another prefix. A repair 3.3 ms after the fault is "close" to an unrelated change 1.5 ms after it.
But to one witness, the cut shows every time after which its changes leave that witness alone. So the search now also tries the last change in the cut that touches the header, the last that does so on the witness's paths, and the report's own time.
Trying the time of every change in the cut would be complete, and would cost a weighing for each. The reason now goes by the report's own time: a doubt from further off is `stale`.

Reading found a second way, which no seed had shown. `after` gives a change the stamp of the one that it follows, which can be up to 2 ms later than its own clock. Its own clock still bounds when it went in, and is now used for that.

The probe is now part of the random tests of time. In 4,000 more traces, with changes 3 and 0.7 ms apart, each of 1,408 `clock` verdicts had a close change, and there was no phantom and no miss.

## Reference

The details that the manual leaves out, as of 413c3f24.

### Why none is missed

Take a finding that was new at the change `s` in true order, and stood for more than 4e, where e is the clock error.

1. The true cut before `s` has every change that the clocks put more than 2e earlier, and some of those within 2e. Once
   the reports up to 6e past `s` are in, `s` is judged with each choice of those that touch the same headers. It is
   judged so again whenever a later report falls before that time. One of the choices is the true one.
2. Let m be the latest clock time in that cut. Then `s` was installed no earlier than m − e, so every change up to
   m + 2e went in while the finding stood. The shard follows all of `s`'s new findings, for all headers, along each
   allowed order of those changes. One of the orders is the true one.
3. If the finding rests on a stale switch, all this is done again when that switch has caught up.

*Inert* changes, which are nearly all, are left out of both searches. A change is inert if it left every packet's
possible ends as they were, the same holds for the changes in question at the switches that its packets can come to, and
no two of those switches can send the packets to each other, whichever of their rules are in place. Then it can go
anywhere in the order without altering any finding. No change is taken to be inert if an intent is about its headers, or for
the destinations that a rule rewrites, nor is a change of filters, but for a permit that overrides nothing. Intents and rewrites cost other changes nothing.

### Limits on close changes

Whether some order of k changes makes a finding new is as hard as satisfiability, so the work has limits. Few changes count toward them:

- Whether a change alters any packet's ends turns only on the close changes that its packets can come to. If it alters none with each
  choice of those, the others aren't tried.
- A close change that alters none in any order is left where the clocks put it.

Up to 256 cuts are tried for the rest: eight changes in any order, and more if `seq` or the clocks order some. On a small network
it is up to 8,192. Past that, the change is tried first, last, and with each close one moved alone, and `watch` shows it as [`unchecked`](../docs/time.md#crowds).
That also happens when:

- rewinds have fallen 30 s more than the rewind window behind, and a million changes. Giving those up bounds their memory;
- one rewind has taken that long, not counting time in which a shard had no replica;
- a rewind has used up its cuts. Each change is sure of 32, and they share 1,024 more, plus one for every four changes. Under 500 switches
  there are up to 32 times as many;
- the search for an order in which a finding lasts is given up. Each change is sure of 32 walks over the network, and of more on a small one;
- a finding of the witness's header passes, and the step has too many other headers to follow: over 1,024 classes, or any at all in a
  shard with over 5,000 filters;
- a change may bear on rewritten headers, and has too many close ones that may too. It is then moved only past those whose rules overlap its own.

An edit of the topology, a set of intents or an untimed change has no clock. It counts as made after the changes that are stamped before it, and before the others. If the clocks may have swapped
two of those on the same headers, there is no such moment, and it may have come after both. So it is also judged with the later change, whose rules bear on its witnesses, and that change
is also judged without it, unless it needs a switch or a VRF that an edit adds. A later edit counts toward how long a finding stood, and is in place once any change that is stamped after it is.
A gated change's verdict stays that of its cut, but it can get a late finding in this way.
