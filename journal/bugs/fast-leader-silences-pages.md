# After a leader whose clock was ahead, nothing paged

- **Found by** the model tester `oncall` (`fast-leader-silences-pages`).
- **How it showed.** A leader's clock was an hour ahead, and was put right. For that hour no fault paged, and nor did the backlog.
- **Cause.** Verdicts are taken in the order of their marks, and the first stored mark was in the future. Root causes waited for them, and had such dates too.
- **Fix.** The alarms, the register, the outbox and the unmodelled rules take every date that is in the future back to now.
- **Test.** `times_by_a_clock_that_was_ahead_hold_up_no_page`. None has a blind spot's or an unmodelled rule's date.
- **Cost.** What was young then waits a whole `--after` again. A fault's `opened` keeps the wrong time.
