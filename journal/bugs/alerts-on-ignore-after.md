# Turning alerts on paged for a fault that was younger than `--after`

- **Found by** the model tester `bells`. It came with following verdicts while alerts are off.
- **Cause.** Those are taken in after ten seconds, and whatever had been taken in counted as old enough.
- **Fix.** An alarm gets its alert only once it is as old as they ask.
- **Test.** `backlog::what_was_followed_while_alerts_were_off_waits_…` in `tests/tracking/paging`.
- **Cost.** A fault from before alerts came on pages up to `--after` later than it did. No stored format changed for it.
