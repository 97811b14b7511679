# Only disjoint spans are in order

**Invariant:** each step has an earliest and a latest time. Two steps are in order only if those are apart, or by `seq` or `after`.

## The problem

Five known issues came from dating a step by one moment that wasn't its own.

| what went wrong | how it was seen |
|---|---|
| A source read a change up to 50 ms late, and dated it then | A safe migration gave a late finding of a loop |
| A held untimed change was dated by its release | A test that was marked as failing, and one with a hold of 500 ms |
| The gate waited for reports that had come, but not for those on their way from a source that wasn't yet stale | It passed a loop, with a source 40 ms behind |
| A malformed timed report cast doubt on no packets | A test that was marked as failing |
| Any source that went on reporting could be 70 s behind with no page | A tester's script |

## Spans

A change may have a `span_us`. It is stored as a third variant of the optional `time_us`, so older logs read as they did.

It is stamped at the **start** of its span. A progress report says that nothing up to some time is still to come, so the watermark, staleness and the progress that a change implies all hold for starts unaltered.
A rewind already looks back by the longest wait, and so finds any span up to that long. A longer one moves the log's time to its end, as [a doubted report](doubted-spans.md) does.

| weighed | why not |
|---|---|
| Unmodelled rules around each change, as for spans over 50 ms before | Three reports for one, of which two are `unknown` |
| Treating each span as a doubted clock | Any two overlapping changes of one prefix would be `unchecked`, even if every order is safe. Every step within a span would be late too |
| Stamping at the end | The watermark would pass changes that may have come earlier |
| A late finding if some order has a lasting fault, as for close changes | That is true "up to the clock error", which would then mean up to the span |
| Trying every order, and calling a change `unchecked` if a fault may have lasted and isn't firm | Chosen |

My first version gave up on any fault in any order. But a controller that waits for each answer makes spans that nearly touch, and the clock error lets those be swapped. So each safe migration
through the proxy would have been `unchecked`. Now the search for a lasting fault runs with the spans' ends, and such a swap can't last.

The agent used to look every 10 ms. Its spans would then have been 5 ms on average, and routers that converge together would always overlap. It now looks every millisecond, and a span that
fits within the clock error is sent as its middle. So the usual report is as before, and keeps the leader's fast path.

The agent keeps its rules for a stall of over 50 ms. It then merges changes, and a span can't stand for states that no report has. The proxy needs none.

### Polled state

Neighbour entries and BPF programs are polled every 200 ms, and a P4Runtime switch's ports are heard of afterwards. Their spans reach back behind progress that has been given.
The past is checked again, and alarms on those packets are put in question. But a verdict or a gate's answer that was given meanwhile can't be called back.
Holding progress at the last poll would prevent that, and keep every agent stale and every enforced write waiting for a second. To the gate, such a change is like one made just after its answer.

## Held changes

One that has waited for a timed change, and that others have passed, is stamped `Held`, at its arrival. It is then a late report like any other. While it is held, reviews take its switch to be known only until that arrival.

Two guesses were wrong:

- I let every held change keep its arrival. Another model's run of the promise check then had about 3,000 `unknown`s for untimed changes that nothing timed bore on. Among untimed changes,
  positions are the order by definition. So a hold behind an untimed change, or by the gate's reservation, ends as it did before: the change counts from its release.
- I took a later position for a later arrival. In 2 of 12,000 random stories a held change lay inside the span of a report that was placed first, and a loop was blamed on the wrong one. Such a change is now `Held` too.

## The gate

The watermark isn't enough to wait for. A source that joins late and lags steadily by 40 ms never reaches it, and is never stale. So a question waits for the slowest source that isn't stale.
That is worked out only when a question asks, and again only once that source has moved. Without sources nothing waits.
The proxy reports every 20 ms, which would have held each enforced write for as long. So it also reports just after it has sent one.

## Lag

The log can't tell a healthy gNMI switch from one that is behind, so its source says so, in `lag_ms`. The guess from whether reports keep coming is gone.

## Tests

`crates/truth/tests/time/spans.rs` reads random changes up to 150 ms late, and holds the alarms against the true order. Of 600 stories of six changes to one prefix, 53 have a phantom or a silent miss
if the spans are left out. With them, none of 12,600 has. Their spans overlap on purpose, and 417 of the 3,600 changes are `unchecked`.

The looks cost an idle agent 11 ms of processor time a second: 44 ms, where 0.8.0 took 34. That was one run each, of a development build against a release build, on a busy machine.

## Two rows that have no fix

**All log nodes reboot with slow clocks into a backlog.** Take an outage of 100 s, after which the nodes' clocks are 3 s slow and every report is 3 s on its way. Then take one of 97 s, with right clocks and prompt reports.
The disks are the same. No steady clock outlasts a reboot. Each report arrives when the nodes' clocks read its date, and so does an untimed change. But in the first story the reports of the next 3 s came before that change,
and in the second after it. A round trip wouldn't tell, since a backlog can lie within a source. If it drains, the sources seem to jump ahead, but only after the verdict, and just as if their clocks had been set.
So the one sound answer to both stories is to doubt every untimed change after every reboot, for good. Only time from outside tells them apart, which is what NTP is.

**A source that doesn't measure its offset.** One has a right clock, and its reports take 30 ms. Another's clock is 30 ms slow, and its reports take none. Both send the same bytes at the same moments,
and a change of theirs falls on different sides of another switch's. Only a round trip bounds the delay, and that is the measurement, which the cluster can't make for a source that only sends.
To doubt all such sources by the longest wait is to set `clock_error_us` that high. An operator can, but as a default it would hide every fault under 200 ms from those whose clocks are right.
