# One refused report made later alarms through its switch `unknown`

**Found by** the model tester `time3`.

**How it showed.** After a clashing line for the border, another switch's standing loop through it was `unknown` (`stale`), expired, and never got an alarm. A refused line from before a resync voided all time since.

**Cause.** The fix of `undo-confirms-phantom` let a refusal's gap bear on verdicts, though those take no notice of blind spots. And only a new change could end that gap.

**Fix.** For verdicts, the switch is doubted only from the report's time until its refusal, while it was late. An alarm that rests on it afterwards waits the longest wait for the report to come again, and is then that of its cut. The model tester `time5` then got a firm phantom from a clash for the very same prefix, so the switch stays stale for a clashing report's own destinations (`an_alarm_is_not_firm_for_the_very_packets_of_a_timed_report_that_clashed`). Late findings and withdrawals keep the whole gap. It ends at the first resync that is dated after the report.

**Weighed.** Keeping the audit until the switch has paid would keep the shards' history without bound.

**Tests.** `a_verdict_takes_no_notice_of_a_report_that_was_refused_before` and the next in `crates/cluster/tests/fleet/gaps.rs`.

**Cost.** As in 0.7.0, such a verdict can show a fault that the refused report had removed, if that was malformed, or the leader has changed since. Alarms that are weighed together with one for those destinations are doubted too. No verdict can be both that of its cut and true of tables that the cut lacks.
