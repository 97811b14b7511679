# After a restore, an alert went on naming a prefix that was back

- **Found by** the suite, on busy cores.
- **It showed** when two lost prefixes shared an alert, a restore lost that, and one came back. The alert rightly stayed, but named both.
- **Cause.** The alarm that takes a lost alert over copied its text.
- **Fix.** It names the losses that still stand.
- **Test.** `and_an_alert_for_two_then_names_only_the_one_that_stays_lost`. Its sibling had demanded an alert for each, which depends on a race. It now waits for the first to page, so both cases are tested.
- **Cost.** None. The `blame` is still that of the first loss.
