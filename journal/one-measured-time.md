# One measured time

**Invariant:** every time that is compared comes from one clock, whose offset was measured by a round trip.

## The problem

[Earlier work](time-order.md) showed that a backlog and a wrong clock look alike, and 0.6.0 guessed between them: six notions of now, and rules of 1 s, 15 s, 90 s and 10 minutes. Twelve expected failures in
`order` and `cluster` listed where the guesses were wrong. But the two look alike only to one-way messages. Agents and `replay` already measured their offset, against the *gateway's* clock, which nothing checked.
A model reviewer ran one gateway 2 s slow, and a safe migration got a late finding for a loop that never existed.

## The design

| part | how |
|---|---|
| Measuring | Every node already answered every log node's ping, 25 times a second. The answer now has its clock, and log nodes ping each other |
| The nodes' time | The median over machines, by each log node for itself. So a new leader has it ready |
| Telling it | The leader's next ping says between which times the last was answered. That gives a gateway a round trip with no new message |
| The present | The nodes' time, or that of most sources if they are ahead. Sources that measure have no vote in the time that they are told |
| Lag | The present less what the sources have reached. It makes them stale for as long as it lasts |
| A lag that may be the clocks' | A report that is dated before an earlier untimed step is stamped `Lagging`. Rewinds call both `unchecked` where they touch the same packets |

Nothing was added to the path of an untimed change but one store. A timed one has one more comparison.

## Options

| question | tried or weighed | chosen |
|---|---|---|
| Which sample counts | The quickest of the last eight was the plan. It forgets a good sample after a third of a second of load, and follows a step only eight samples later | Each round trip bounds the offset. Bounds are intersected, widen by 100 ppm, and are replaced when they disagree |
| A clock that may be right | The middle of the bounds is off by half of any asymmetry: 14.5 ms for a path of 30 ms and 1 ms | A machine's own clock stands while the bounds allow it. With NTP nothing is corrected |
| The lead across leaders | In the log, as planned. But an operator who mends slow clocks and restarts the cluster would get an hour's lead back, with every source stale | The pings carry it, and each log node counts it on. It is lost only if the new leader has just started. `time.lead` is deleted at the upgrade |
| When a lead ends | Only when sources step back. A step during a reboot or a change of leader isn't seen, so the gate would be shut for good | Also after ten minutes level with the nodes, and it follows a drift of up to 500 ppm |
| An untimed step whose date is unsure | Mark the step itself `unchecked`. That turns every untimed `safe` in a backlog into an unknown | Only if a lagging report touches the same packets |
| Waivers and vouches | By the present, as planned. Then fast sources could end a waiver | By the nodes' time. The logged reading stays, for when most clocks are set back |

## What failed

- I first called a source in step only by what *this* leader had heard. Seven of `truth`'s tests then failed: after a change of leader, a few sources whose reports were held back behind stalled changes looked like slow clocks, and findings that 0.6.0 gave became `unchecked`. The pings now also carry whether the sources were in step.
- I first gave sources that measure no vote at all. With 3,000 seeds, 56 traces had a phantom or a miss: the nodes were set back during a backlog, so untimed steps were dated before reports that were still on their way. Those sources now hold the present up until they have measured again.
- A test on real processes then lost the lead at a change of leader, in three runs of five. The jump to the sources' own time had cleared the record that they were in step, and they fell silent before their next reports.
- The new random test first showed 26 and 30 silent misses in 200 traces. Those traces ended before the sources had reached the untimed step's date, so its suspicion was rightly still open. They now run on until then.

## Tests

`crates/truth/tests/time/clocks.rs` draws migrations with untimed changes, wrong and stepping clocks, backlogs and changes of leader, and the from-scratch checker judges them. Sources that measure must get exactly the lines of right clocks, with none unproved.
Others must get no phantom and no silent miss. Each of its three parts passed 5,000 seeds, and 47% of the runs with sources that don't measure needed no `unchecked` or `expired`.
With the rule for `Lagging` reports switched off, 61 of 400 of those runs fail. The test needs the new calls, so it was not run on 0.6.0. The reviewer's script for the slow gateway fails there, and passes now.
That test takes the median as given. `crates/hopcheck/tests/cli/upkeep/clocks.rs` has real processes under `faketime`: a gateway that is 2 s off either way, a leader that is two hours off, and all nodes an hour fast.

## Cost

- Nodes that are all fast by more than `max_wait_ms` make sources that don't measure stale until the clocks are mended. 0.6.0 hid that for up to 15 s of error, and past 10 minutes. Past twice the rewind window, their changes are `unchecked` too.
- A gateway with no leader no longer answers `Clock`.
- For up to 10 s after most machines' clocks jump, agents are on two times, and some of their changes are `unchecked`.

## A second reading

A second model ran 48 migrations on real processes under `faketime`, half of them through a loop of 300 ms, and judged the lines by the true order of installs. Its sources were Python clients, each measuring at its own moment.

| the nodes' clocks | sources | before | now |
|---|---|---|---|
| Right, with a change of leader | All measure | Right | Right |
| 4 s slow, with two changes of leader | None measures, one does, or one is untimed | Right: the lead is handed over | Not run again |
| Set back 2 s or an hour | All measure | Right | Not run again |
| Set forward 2 s | All measure | 2 phantoms and 2 silent misses | Those 4 are `unchecked` |
| 2 s fast | One measures, and two have right clocks | 11 phantoms and 12 silent misses, with no end | Half are `unchecked`, and none is wrong |

Both failures are one: `Lagging` was only about untimed steps, but a source that measures is dated by the cluster's time just as they are. Now, while some sources may be on that time and others not,
a report that is dated before the latest step is `Lagging` too. That is for 12 s after the told time jumps, and while most sources have never been level.

- Two tests in `clocks.rs` draw these, and passed 3,000 seeds. The first failed 31 of 400 before, when it also drew the first case that is left below.
- Seed 142 of the second showed that the dates needn't be out of order. If the lag nearly equals the gap between two changes, their fault seems too brief to report. So the rule reaches four clock errors further.
- Asking only whether the report's own source is level would be simpler, and was not built. A switch with a right clock and a slow link would then never get a late finding.
- **Left, and assumed away, since most machines' clocks are wrong in each.** Clocks that are set back during a backlog (23 of those 400). A leader that dies within 12 s of a jump, since the next doesn't know of it.
  Fast nodes where only a minority of sources don't measure, since those look like switches with slow clocks. And `replay`, which measures once.

## A restart's backlog was taken for fast clocks

The fault test failed once on a starved machine: an audit blamed an untimed `set_port`, which had three `unchecked` lines. All clocks were right.
The stored stamps showed why. All log nodes had been killed together, and that the sources were in step was known only to the pings, so it was lost.
The next leader dated untimed steps by the present, heard reports from 3.6 s before, and stamped 297 of them `Lagging`. A port touches all packets, so it was `unchecked` with some 300 others,
and its audit listed faults that other changes had made. The lines came three times because leaders changed before the reviews' progress was logged. Such lines may repeat.

0.6.0 had no `Lagging`, and the manual said "have never been level", so the product was wrong and the check is unchanged. The log now has whether the sources were level (`time.level`), and a leader that is handed no lead gives such sources 30 s to catch up.

- The lead itself stays out of the log, for the reason under Options.
- With no limit, nodes that came back fast would give wrong orders for good. Now they do for 30 s of one leader's term. That breaks the assumption that most machines' clocks are right, but it was `unchecked` before.
- Not built: holding the rewinds until the sources have caught up, which would need no assumption.
- Left: a backlog of over 30 s after a restart, and the first start on a log of 0.6.0, are still `Lagging`. The check refuses any audit of an untimed change, though the manual allows one after an `unchecked` line.

`crates/cluster/tests/fleet/restarts.rs` has the tests. Its first two fail without the stored mark.
