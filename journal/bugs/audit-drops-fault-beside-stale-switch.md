# An audit dropped a fault beside a stale switch

**Found by** the model tester `time`.

**How it showed.** Two switches came back half a second apart, after more than the window. The loop between them never got a line.

**Cause.** An audit returned only firm witnesses, and was done once.

**Fix.** It returns doubted ones too, with the stale switches on them. The leader audits again when one catches up, until the window has passed.

**Tests.** `an_audit_waits_for_a_stale_switch_on_the_fault`, in `crates/truth/tests/time/proofs.rs`.

**Cost.** Such a report counts in `late_reports`, and keeps its history, for that long.
