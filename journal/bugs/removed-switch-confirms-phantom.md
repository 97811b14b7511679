# Removing a silent switch confirmed what rested on it

**Found by** the model tester `time`.

**How it showed.** A silent switch was removed, and every suspicion through it became a late finding, a phantom among them.

**Cause.** Reviews left removed sources out, but a rewind takes the removal back.

**Fix.** The removal leaves a stored gap from the source's last report. So do a retirement and a vouch, which had the same flaw.

**Tests.** `removing_a_silent_switch_says_nothing_of_the_time_before`, in `crates/truth/tests/time/gaps.rs`.

**Cost.** The gap stays if the switch is added again and reports that time after all.
