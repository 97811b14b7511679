# In an audit, a harmless step's `expect` excused another's loop

**Found by** the model tester `time3`.

**How it showed.** Two reports from before the window each touched every packet. The loop of the first was told as the second's, and as expected.

**Cause.** Of equally narrow steps on a fault's path, the last was blamed.

**Fix.** One whose own cut had such a finding comes first, and then one that doesn't expect it.

**Test.** `in_an_audit_a_harmless_steps_expect_excuses_no_other_step` in `crates/truth/tests/time/gaps.rs`.

**Cost.** None.
