# The change that lifted a deny couldn't retire what had gone behind it

**Found by** the model tester `pages7` (a lead).

**How it showed.** A rack was denied, withdrawn everywhere, and its deny deleted with an `expect`. It paged.

**Cause.** Only a route's move could retire a fenced debt.

**Fix.** Deleting a deny drops that switch's fenced debts, as far as the deny and the `expect` cover them.

**Test.** `the_change_that_lifts_a_deny_can_retire_what_went_behind_it` in `crates/faults/tests/tracking/paging/firewalls.rs`.

**Cost.** None.
