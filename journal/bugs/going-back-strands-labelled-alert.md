# Going back to 0.7.0 left an alert firing for 30 days

**Found by** the model tester `operator6`.

**How it showed.** An alert began after `raise-format`, so it had the label `cluster`. A backup from before was restored, and 0.7.0 ended the alert without that label.

**Cause.** 0.7.0 drops `Alert::cluster` from a stored outbox. If it restores the backup itself, it also keeps the backup's alert in place of a listed one with the same root cause.

**Fix.** In a log of format 1, a lost alert keeps `cluster` among its other labels. Where that would alter its fingerprint, as for a blind spot, it ends and goes on without the label. Moving the label only in the stored form was rejected: 0.7.0 would file such an alert's end under another key than its beginning.

A restore that 0.7.0 itself runs is beyond this release's code, so the manual now has the new release restore the backup, and the nodes go back afterwards. `alerts --off` beforehand was rejected, since the Alertmanager is then all that knows of lost prefixes.

**Test.** `a_log_of_the_first_format_keeps_no_label_that_release_0_7_0_would_drop` in `faults/src/alerts/tests.rs`, and the script with `ROLLING=1`. Without that it was not rerun, and by reading it still exits with 1.

**Cost.** An alert that loses its label pages once more.
