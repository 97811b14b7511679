# Retention dropped steps that were under review, and verdicts just given

**Found by** the model testers `record` and `record1`.

**How it showed.** At `max_mib`, after an outage of the verifiers, a real loop was withdrawn as disproved, and a sender that asked again for a delayed verdict was refused.

**Cause.** `Archive::trim` went by a step's age alone. A replica that lacked the step found nothing, which counted as a proof.

**Fix.** Retention keeps all from the reviews' stored floor on. It counts the window of overdue verdicts from when they were stored.

**Tests.** `steps_that_are_under_review_override_the_size` and `a_delayed_verdict_is_kept_for_the_rewind_window`, in `crates/ledger/tests/ledger/retention.rs`.

**Cost.** History can pass `max_mib` for as long as a review is open. A node that restarts forgets that verdicts were overdue.
