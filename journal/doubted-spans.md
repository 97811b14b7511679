# A doubted report spans from its date to its arrival

**Invariant:** two steps are ordered by their dates only if their clocks keep one time. Otherwise one must have arrived before the other's date.

## The problem

[A time that doesn't step](time-that-does-not-step.md) left one case, by reading. With fast nodes, a source that measures dates its changes ahead of one that doesn't. If it then stalls,
its change is dated later *and* placed later than one that truly followed it. Neither overtakes the other, so nothing doubted the order.

It is real. A safe migration of two changes was answered `unsafe`, and one with a loop of 300 ms got `safe` twice and no line. Of 400 random stalls, 14 had a phantom or a silent miss.
By reading, the watermark's own wait of up to 50 ms is stall enough.

## The design

A doubted report is stamped `Doubted`, and moves the log's time up to its arrival. So whatever is dated within its span is a late report, and a rewind sees the two.
If they touch the same packets and keep different times, both are `unchecked`. The report's own witnesses are firm only once the switches on them are known past its arrival.

The stamp names the time that the clock keeps: that of sources which don't measure, an earlier leader's, or unknown. Reports that share one keep their order, so a backlog is still sorted and judged.

| weighed | why not |
|---|---|
| Doubting a report whenever some source is stale | Every late report beside one slow link and one dead agent would be `unchecked` |
| Dating a doubted report by its arrival | A backlog would lose its order |
| Keeping the arrival in a field of its own, and the log's time as it is | Rewinds find steps by that time, so each would have to go back by the longest span |

## Tests

In `crates/truth/tests/time/clocks.rs`. With fast nodes, 48% of the stalls need an `unchecked`. With right clocks none does, whichever sources measure.
My first version still had 3 phantoms in 400: the search through close orders asked only whether a switch was known at the report's date.

Nodes that come back fast from a restart had the same fault, in 4 of 3,500 stalls. Both tests now pass 4,000 seeds.

## Slow nodes, just after a restart

Running the older tests on 4,000 seeds showed two phantoms that the old code had too. Nodes that come back slow need some 20 ms to learn the sources' time. A change that came before then
seemed far ahead, and was dated by the slow clock, before steps that it followed. Such a change now waits out the takeover's 250 ms, and gets its own date back if the time has jumped past it.

## Cost

- The older test of fast nodes proves 22% of its traces, where it proved 28%.
- After a restart of all log nodes, the backlog of agents counts as late reports. A fault in it may be answered `unknown`, with a late finding after. Changes from before the restart are
  `unchecked` where one from after it touches the same packets before they have arrived.
- A switch counts as one that measures from its first progress report on. A change that it dated before that is taken by its date.

## What it broke: the changes of an outage

CI's fault test then missed two loops. Every node was killed for a second, and about 80 changes of that second ended `unchecked`, though every clock was right and no source measured.
A session sends its changes again before its progress, and so does a gateway. A change that was placed between the two came from a source that the new leader hadn't heard, so its stamp doubted its clock, for good.
The restart tests had no outage, and so no such backlog. The first suspects were two new shortcuts in rewinds; the record's `unchecked` lines cleared them.

Now a change that would be doubted waits for the first progress report of each source that has begun to send, for 250 ms at most and once for each source.
In `clocks::and_so_they_do_if_the_changes_of_the_outage_…`, 60% of 400 stories were proved before, and all of 20,000 are now. The fault test is unchanged.
Storing whether each source measures was the other option. It needs a new format, and would still doubt the first change that comes before any report.
