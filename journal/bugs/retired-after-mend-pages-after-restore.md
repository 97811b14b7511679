# A prefix that came back and was then retired pages after a restore (open)

- **Found by** the model tester `bugler`. One change loses three prefixes under a waiver. They come back in two changes, and some are retired with an `expect`. After a restore one of those pages.
- **Cause.** Since 2f760abe a restore [hands over a waived alarm whose witness was mended](waived-loss-after-restore.md). It lacked the retirement, and the restored log doesn't show that the prefix had been back.
- **Tried and undone.** Such an alarm kept the retirement of its witness's route. The model tester `sexton` showed that a brief drain then silenced a real loss.
- **Open.** A verdict shows only one route, so if one change retires several, the others page. Examining the alarm again at that change didn't help. The handover stays, since without it a real loss is silent.
- **Tests.** `unheard::known_issue_it_does_not_if_it_came_back_…` and `unheard::known_issue_two_that_came_back_…` in `tests/tracking/paging`.
- **Cost.** None known.
