# An expected loss pages once retention has passed the tracker (open)

- **Found by** the lead (a model). `nor_does_one_that_stopped_a_part_of_a_loop_long_ago` failed in one of five runs of the suite on busy cores, and then in 9 of 200 alone.
- **It shows** as a black hole's page for a loss that was expected when it stopped a part of a loop. It takes steps that were dropped unread, and one later step that is kept.
- **Why only now and then.** The tests' `age` wrote steps until it saw the drop, which another thread makes. If that was late, some steps were kept.
- **Done.** `age` always ends with none kept. The other order is a test of its own, which always fails: `known_issue_its_own_loss_stays_quiet_although_retention_has_passed_the_tracker`.
- **Not mended.** There was no time to find the cause in the product. So there is no cost.
