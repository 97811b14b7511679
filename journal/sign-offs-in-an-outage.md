# Sign-offs in an outage

**Invariant:** what a new leader must know of a source's clock is in the log, since it may never hear that source's progress.

## The problem

[The release check](release-check.md) missed a loop of 122 ms once in ten runs. All six sources had just signed off, and 77 changes ended `unchecked`.
A leader that is handed no time learned whether a source measures only from its next progress report. Until then it [doubted](doubted-spans.md) the source's dates, on a time shared with nobody.
A source that signs off during the outage sends no such report. Two changes and a restart reproduce the miss. That this was the release check's cause is by reading.

## The first mend, which was dropped

It read `is_measured` from the sign-off, and held such changes until the other sources were heard. Proved traces went from 35% to 80%, and its test was loosened to pass.
A dead source cost 30 s, two of our clients didn't set the flag, and every source had one more state.

## The design

| part | without it |
|---|---|
| The roster stores whether a source measures. Where none does, nothing is `Doubted` | The miss above |
| `time.level` is false while any source is doubted. If it was true, all inherited sources' dates from before the takeover are on one time | Sources that measure can't be ordered with those that don't |
| Such a date isn't doubted at all if the log's time had passed it | A stalled report can't be ordered with the old leader's steps |
| A lagging report isn't blurred by a lagging overtaker on its own time | A backlog is checked only if it arrives sorted. This was the first mend's other 20%, by reading |
| While no source is heard, one that has signed off and doesn't measure is believed, if the sources were last known to be level | One untimed `set_port` after the takeover leaves the whole backlog `unchecked` |

The last is a choice between two cases that look alike: a late sign-off, and a prompt one to nodes that came back fast. No later report can tell them apart.
Doubting both misses faults while every clock is right. Believing both can put an untimed change after timed ones that followed it, but only if most nodes start fast, which the promises assume away,
and the last leader hears no source's progress at all. That case was `unchecked` before.

| weighed | why not |
|---|---|
| A sign-off that says its age | Every queue on its way would have to add to it, and a busy leader would still take it for late |
| The takeover's time in each doubted stamp | It would also order the changes of sources that go on reporting, but makes every stamp larger |

## Tests

In `crates/truth/tests/time/clocks.rs`. A proved trace has no phantom, no miss, and no `unchecked` or `expired` line.

| test | before | now |
|---|---|---|
| `sources_that_sign_off_in_an_outage_leave_all_proved` | 110 of 200 proved | All of 3,000 |
| `slow_sources_that_share_no_packets_with_others_leave_all_proved` | 175 of 200, with the rule for overtakers on `Doubted` reports alone | All of 3,000 |
| `sign_offs_in_an_outage_do_not_hide_…`, with fast nodes | 1 phantom in 100, before the last mend below | None wrong in 3,000 |

On real processes, we patched the promise check to kill every node once, and to end its load as they start again. `NoneMissed` failed on 2 of 6 seeds before, and on none of 10 now. The patch isn't kept.

The leaders in `crates/order/tests/cluster_time.rs` took over a made-up roster. They now get the stored one, and the checks are unchanged.

## What failed

- A `Lagging` report was first not blurred by any timed overtaker. With fast nodes, 1 of 3,000 traces had a silent miss: the overtaker measured, and had signed off.
- A source whose last changes were lost with a leader came back with no clock to doubt. 2 of 1,500 traces were wrong.
- Doubts ended a second after the last measuring source had left, while a stalled report could still fall among its changes. That gave the phantom above, and by reading the old code had it too.

## Left

- After a restart, if some source measures, a change from the outage is still `unchecked` beside an untimed change to the same packets, or one by a source that is already level.
- So it is after a second change of leader before all those sources are heard. A second restart used to assume that they shared a time.
- Sources that don't measure, are heard only late, and then sign off, look just like fast nodes. Their changes are `unchecked` beside untimed ones.
- A roster from an earlier release says that no source measures, until each reports. None of 3,000 restarts on one was wrong.
