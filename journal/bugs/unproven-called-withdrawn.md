# A real loop was withdrawn when an agent came back

**Found by** the model tester `time`.

**How it showed.** A loop was made while an agent was down. When it restarted, `watch` said that the change hadn't caused it, though it stood.

**Cause.** The agent covers its absence with an unmodelled rule. A rewind dropped what rested on that, and the leader took "not found again" for disproved.

**Fix.** The rewind calls the change unchecked, so the suspicion ends as `expired`. Each unchecked change and expired suspicion is followed by an audit, which reports the loop.

**Test.** `a_suspicion_that_an_unmodelled_rule_covers_is_not_called_disproved` in `crates/truth/tests/time/unknown.rs`.

**Cost.** More audits, within a twentieth of the time. They may name a fault that has another cause.
