# A verdict was dropped before it was old enough to page

- **Found by** the model tester `scribe`, with a history shorter than `--after`. A prefix stayed lost everywhere, and nothing paged.
- **Cause.** Young verdicts wait in the ledger, and retention doesn't know of them.
- **Fix.** Once the history is half full they are followed after ten seconds, as with alerts off, and page when they are old enough.
- **Test.** `cases::a_loss_pages_in_its_time_although_the_history_is_shorter_…` in `tests/tracking/paging`.
- **Cost.** With a longer `--after`, findings that last ten seconds are examined and stored although they may never page.
- **Left.** Verdicts that wait behind a storm can still be dropped. `HopcheckBacklog` fires for such a wait.
