# An alert was resolved while its outage went on with another cause

- **Found by** the random paging test (seed 41), once the model tester `pages` had ruled that its check by kind must stay beside that by root cause.
- **How it showed.** An alert whose first root cause was waived ended when a change gave the rest of its outage a new cause, which was too young to page.
- **Cause.** An alert waited for the new cause only if its own had cleared, and looked only at cleared causes of its step.
- **Fix.** It also waits if its own is excused, and looks at its step's open causes too.
- **Test.** `paging::in_small_tables…` and `paging::in_large_tables…`, with both checks.
- **Cost.** Such an alert's end can come up to `--after` later.
