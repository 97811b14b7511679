# A new leader reviewed a settled report again, without its past

**Found by** the model tester `record1`.

**How it showed.** With any older suspicion open, a failover gave a late finding for a loop that had been rightly withdrawn.

**Cause.** A new leader reviews every late step from the first open case on, but the past was kept only for the open cases.

**Fix.** It is kept from the earliest time of all those steps.

**Tests.** `a_new_leader_has_the_past_of_every_late_report_that_it_reviews_again`, in `crates/truth/tests/time/proofs.rs`.

**Cost.** Up to one more rewind window of steps in memory, while a suspicion is open behind a very late report.
