# A mended fault ended as "can't tell"

**Found by** the model tester of the console.

**How it showed.** Above 250,000 rules, where `faults --cleared` said that it had cleared.

**Cause.** The page took `cleared.unsure`, which is about the date and the blame, for doubt that it cleared. A test demanded that, and was replaced.

**Fix.** The state is "cleared", and the blame has "perhaps".

**Test.** `test_doubt_about_which_change_cleared_a_fault_is_none_that_it_cleared`, in Chromium.

**Cost.** None.
