# Two copies of the alerts were written through one draft

- **Found by** a model's reading of a failed test's log: "can't keep a copy of the alerts beside the log", as the node stopped.
- **Cause.** The last copy at a stop can overlap the routine one. Both wrote the same draft, so one failed, or the file mixed them. A restore reads that file to resolve lost alerts.
- **Fix.** They take turns.
- **Test.** `two_copies_at_once_leave_one_of_them_whole`.
- **Cost.** None.
