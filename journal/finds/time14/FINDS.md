# Spans and held changes

A model tested these against the true order, on a development build of 0.9.0 (about 4ced813b) and on 0.8.0. The machine was very busy, and most times are of one run.

## Finds

| find | steps | cause | state |
|---|---|---|---|
| A true fault is withdrawn or missed, and its change has no `unchecked` line | An edit or new intents fall inside one change's span, and another change follows within that span. 6 of 1,500 random stories | A window keeps every earlier stamp before an edit, so it never tried the span after the later change | Mended: that change is `unchecked`. `spans::an_edit_inside_a_span_…` failed on 5 seeds before. None of 10,000 stories with edits fails now |
| A phantom late finding, as in 0.8.0 | [reservation-redates-untimed-report.py](reservation-redates-untimed-report.py) | An untimed report that the gate's reservation holds is dated at its release, after a timed one that came later | Mended: [waiting changes](../../waiting-changes.md) |
| A phantom or a silent miss after a failover | An untimed change is held when the leader fails. 44 of 1,500 stories, and none in which no untimed change was waiting then | No log has its arrival, so it counts from when it is sent again | Mended: `spans::a_held_change_keeps_its_date_through_a_failover` |
| Held changes of one prefix are `unknown`, and their rewind takes a minute or more. New in 0.9.0 | [held-batch-stalls-rewinds.py](held-batch-stalls-rewinds.py) | Held changes count as timed, so two switches' batches are one crowd. One profile had nearly all its time in `Planner::ask_late`, which scans the whole stretch for each late step | Mended |

With 6,000 held changes, verdicts took up to 15 s and the rewind was still open after 56 s. 0.8.0 took 1 s and 3 s. With 600, one run was still open after 40 s, and another took under 3 s.
With 3,000 prefixes it took 29 s, where 0.8.0 took 2 s. 6,000 timed changes with one date are as slow in both releases.

One span over 2,000 changes of its prefix takes 6 s to rewind, and that grows by the square.

## What held

- Spans through failovers, and beside stalls and rewinds in pieces: 1,500 stories each. Held changes beside spans of up to 300 ms: 1,500. Chains of 24 timed and untimed changes: 800.
- A negative, fractional, quoted, null or too large `span_us` or `lag_ms` is refused. Spans of 36 and 72 minutes are `unchecked` at once. Nothing hung.
- `lag_ms` has no bound but its type. By reading, a source that declares days and falls silent doesn't page until they are over.

A real agent was paused for 0 to 40 ms while its router and a spine changed one prefix, 30 times in the safe order and 30 times with a brief loop:

| | 0.8.0 | now |
|---|---|---|
| Safe: a phantom | 21 | 0 |
| Safe: `unchecked` or `expired` | 2 | 23 |
| Loop: an alarm | 23 | 7 |
| Loop: `unchecked` or `expired` | 7 | 23 |

A paused agent can't tell the two orders apart, so those lines are needed.

## Altered tests

| test | ruling |
|---|---|
| fleet `pending::so_is_one_that_was_on_its_way_…` | As strict. The gate now waits for the old scene's report |
| cli `proxy::dates::a_write_whose_loop_may_have_ended_…` | Justified. The line is due for the write that may have caused the loop |
| `alerts::tests::a_stale_switch_pages_once_…` | Justified by the ruling. But it is now given `keeps_its_lag`, so no test in the repository covers how that is worked out |
| truth `random::has_close_change` | As strict for changes with no span |
| fleet `untimed` and `gaps`, once known issues | Those of `untimed` are stricter. I didn't read that of `gaps` |
