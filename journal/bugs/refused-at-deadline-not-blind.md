# A report that was refused at its deadline made no blind spot

- **Found by** a model tester (`tally`: `refused-at-deadline-not-blind`).
- **It showed** as a loop that the gate recorded, after a malformed report was sent with a deadline while the log had no leader.
- **Cause.** At a deadline, the gateway and the Rust client refused a line that no network admits by themselves. That answer is final, and nothing logged it.
- **Fix.** They answer `deadline`, like for any other line. The lines of a dry run or an atomic step share the first one's deadline, since otherwise some could get `deadline` and the rest a verdict.
- **Tests.** `a_malformed_report_is_not_refused_until_a_leader_has_logged_that` and `the_lines_of_a_step_pass_their_deadline_together`, in the gateway's core. `with_no_cluster_a_deadline_is_kept_and_a_question_fails` in `cli/remote.rs` demanded the refusal, and now demands `deadline`.
- **Cost.** In an outage, a sender learns of a malformed line only when it sends the line again.
