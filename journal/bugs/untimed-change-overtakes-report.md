# An untimed change was dated before reports that came first

**Found by** the model tester `record6` (1).

**How it showed.** With one unrelated source 30 ms behind, an untimed change that came 20 ms after a timed report was `unsafe` for a loop that never was. Or it ended a real loop, and both were `safe`.

**Cause.** It was dated at the watermark, up to 51 ms back, so that the reports which waited for their turn needn't be late. So was an edit, an undo and an atomic step, even one with a true `time_us`.

**Fix.** It is dated at the present, or just after the last report if that is ahead by no more than twice the clock error. Reports that wait, or are on their way, are then late, and a rewind puts them first.
An atomic step whose lines all have times goes at the last of those. Gated steps keep the early date [unless untimed ones are ahead of them](untimed-traffic-leaves-reports-unchecked.md), since they aren't installed yet, and an agent's report that lost its `seq` to one would get a gap.
Reports that are only so late don't count as a flood, which would put rewinds off for 2 s.

**Not chosen.** To wait for those reports breaks the contract. To date it only after the reports that have come leaves the same bug for those on their way.

**Test.** The first two of `fleet/untimed.rs`, seen to fail. Truth's `mixed.rs` now demands that no untimed step is dated back at all.

**Cost.** Beside untimed changes, most timed reports are late. That costs a rewind only where they touch the same packets, and an alarm there is `unknown` until its late finding.
A timed report that is dated before its own switch's untimed change arrived is `unchecked`, where up to 51 ms were let pass. An untimed report still counts from its arrival, however long it was on its way.
