# `undo` deleted a later change's rule, and hung on a large step

- **Found by** a model tester (`gate`: `undo-aba`, `undo-atomic-hang`).
- **It showed** as a `delete_route` for a route that two later changes had altered and set again, and as no answer for the last line of a step of 100,000.
- **Cause.** What later changes had altered was found by comparing tables. And the tables were copied for each earlier line of the step.
- **Fix.** The later changes' operations are read (`model/src/inverse.rs`). An inverse names its change in `meta`, so that the pair cancels, and `undo` of 2 and then of 1 still takes both back. The tables are copied once. The `Changes` call decoded a step for each of its lines, and does so once too.
- **Tests.** `undo::a_rule_that_later_changes_set_again_stays_until_those_are_undone` and `the_last_line_of_a_large_atomic_step_is_undone_about_as_quickly_as_the_first`, of the command.
- **Cost.** An inverse has a `meta`. One that was recorded without it counts as any later change, so the rules that it wrote stay.
