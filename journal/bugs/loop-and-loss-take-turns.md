# An alert was resolved when a loop and a loss took turns

- **Found by** the model tester `sirens` (`other-flap-hides-aftermath`, `hole-loop-hole`, `undone-loop-leaves-loss`, `link-loop-pages`).
- **How it showed.** A prefix was lost everywhere after a loop, and nothing fired, if another port had flapped, if it had been lost before the loop, or if the loop's rule was taken back. And a retired link's subnet paged for good after a loop, which was new.
- **Cause.** `alarms/aftermath.rs` guessed from later verdicts whether the outage had had a break, and followed only a loop that became a loss. Its new alarm was too young to know of a declaration that had ended.
- **Fix.** One rule: an entry that a step cut off is followed while it stays so, by either kind. Breaks are looked for in the tables, before later verdicts of both kinds. Ended declarations count from the first step.
- **Tests.** `paging::outages`: `a_prefix_pages_until_it_is_delivered_...` and `a_links_subnet_that_loops_...`.
- **Tried.** Ignoring later verdicts altogether. A loss with a verdict of its own then paged before `--after`, as a random history showed.
- **Cost.** One more look at each alarm that ends.
- **Left.** Only the witness is followed, and only while its step is retained.
