# A new leader forgot how far a silent switch had reported

**Found by** the model tester `time`.

**How it showed.** A loop stood while its switches still reported. One then fell silent, the leader changed, and the late report that showed the loop raised nothing.

**Cause.** Each leader began every source at time 0.

**Fix.** The leader logs how far each source has got, four times a second while steps come or a source is stale. Recall adds each source's own timed reports. Only reviews use that, so staleness and its pages are as before.

**Tests.** `a_new_leader_knows_how_far_a_silent_switch_had_reported`, in `crates/truth/tests/time/gaps.rs`.

**Cost.** The value `time.reached`, of about two bytes a source, which 0.7.0 ignores. Progress since it was last logged is still lost if the source falls silent just as the leader dies.
