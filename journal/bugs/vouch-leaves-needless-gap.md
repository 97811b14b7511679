# A vouch's gap stayed after its source had filled it

**Found by** the model tester `time3`.

**How it showed.** A stale switch was vouched for, and then sent every report with its true time. Its real loop got no alarm.

**Cause.** `vouch` and `retire` stored a gap that nothing shrank.

**Fix.** They store a silence, which counts only from as far as the source's own reports have got. Suspicions wait for it. A resync, or a rule that hides the switch, turns the rest into a gap. At first any sign-off filled it, even one that counted a missing report (the model tester `time5`; `a_retired_sources_sign_off_fills_no_silence…`). A removal still leaves a gap, since a removed switch's reports can't be recorded.

**Tests.** `a_source_can_still_tell_of_the_time_before_it_was_vouched_for_or_retired` and the next in `crates/cluster/tests/fleet/gaps.rs`.

**Cost.** A field at the end of `time.gaps.N`. A suspicion that rests on a source which never returns expires after the rewind window, and not at the vouch.
