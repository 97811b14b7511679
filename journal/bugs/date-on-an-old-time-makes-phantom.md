# A report that was dated on an earlier time confirmed a phantom

**Found by** the model tester `time3`.

**How it showed.** A switch was cut off and changed a route. All nodes restarted 10 s slow. Its report was then ordered after a later untimed change, whose loop became a late finding.

**Cause.** A date in the future counts as the report's arrival, and that vouched for the whole silence before it. A date from a source that had yet to measure the new time was doubted only in one direction.

**Fix.** Such a report from a silent source is no progress. It leaves a gap, from the last report or from the takeover, and gets an `unchecked` line. If the date proves right before it is placed, there is none.

**Tests.** `a_silent_sources_report_with_a_wrong_date_may_be_from_any_time_in_its_silence` in fleet's `gaps.rs`, and `a_date_that_may_be_on_the_time_before_a_restart_is_not_taken_to_follow_an_untimed_change` in `crates/truth/tests/time/clocks.rs`.

**Cost.** Suspicions from such a silence expire.
