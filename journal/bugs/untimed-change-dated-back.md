# An untimed change was dated back to the start of an outage

**Found by** the model tester `time`.

**How it showed.** While every source was silent, a controller recorded a change. The sources' late reports were judged as if they had come after it: one phantom, and one loop missed.

**Cause.** Its stamp was the watermark, which stands still while nobody reports.

**Fix.** It is dated by the clock, less the time for which a source is waited for. Sources that all fall behind set that clock back, as a random trace showed, so it goes by the time from before their backlog. A timed change that has to follow it starts its own wait, since no report may bring that time.

**Test.** `an_untimed_change_keeps_its_time_while_every_source_is_silent` and `and_while_every_source_is_behind` in `crates/truth/tests/time/unknown.rs`, and the random traces of `mixed.rs`.

**Cost.** An untimed change during a backlog makes late reports of the changes in it, which cost rewinds.
