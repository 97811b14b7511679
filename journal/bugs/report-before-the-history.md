# A report from before the kept history was taken to follow it

**Found by** the model tester `time`.

**How it showed.** A report was dated before an untimed change that had been recorded with no source, or before what a shorter rewind window had let go. It got a phantom, or hid a loop, and nothing said `unchecked`.

**Cause.** Only the report's age was held against the setting. Nobody knew how far back the history went.

**Fix.** The stamper keeps the time of the last step that can't be taken back, and a new leader reads it from the ledger. An earlier report is stamped `BeforeHistory`. Its witnesses must hold as of its whole cut, the steps after it are judged again, and it gets an `unchecked` line and an audit.

**Test.** `a_report_from_before_a_step_with_no_stamp_is_not_taken_to_follow_it` and `a_wider_window_does_not_bring_back_what_the_old_one_let_go` in `crates/truth/tests/time/unknown.rs`, and `a_report_from_before_an_untimed_change_with_no_source_says_so_after_a_restart_too` in `crates/hopcheck/tests/cli/time.rs`.

**Cost.** A new variant in stored stamps. A new leader reads one step back before it places an older report.

**Left.** A fault that had ended before such a report came is still not shown. To show it, every step would need a stamp and its inverse, in clusters that never see a time. That wasn't tried.
