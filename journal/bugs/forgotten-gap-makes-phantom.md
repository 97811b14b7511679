# A gap was forgotten while a step in it awaited its verdict

**Found by** the model tester `record1`.

**How it showed.** After an outage of the verifiers that was longer than the window, a change was `unsafe` for a loop that never existed.

**Cause.** The past was trimmed by the present time, and steps with no ruling held back only their positions.

**Fix.** The past is kept from the earliest time of all the steps that are still to be ruled on or reviewed.

**Tests.** `a_gap_is_kept_while_a_step_in_it_awaits_its_verdict`, in `crates/truth/tests/time/gaps.rs`.

**Cost.** Gaps and a few more steps are kept during such an outage.
