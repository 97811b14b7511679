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
