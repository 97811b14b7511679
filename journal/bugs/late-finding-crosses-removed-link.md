# A late finding could cross a link that had been removed

- **Found** by a model, reading the search for how long a finding stood.
- **It showed** as a loop that never existed. One switch pointed at another, their link was removed, and the other pointed back, all within the clock error.
- **Cause.** An edit has no clock, so the search let a later one wait for ever, even on a cut with changes that are stamped after it.
- **Fix.** It can wait only while the cut has no such change.
- **Tests.** `no_loop_crosses_a_link_that_was_removed_between_its_changes`, and the test after it, in `crates/rewind/tests/edits.rs`.
- **Cost.** None. A loop whose link is removed after both its changes is still reported, since nothing says how soon that was.
