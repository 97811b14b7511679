# A resting pointer stopped the feed

**Found by** the model tester of the console.

**How it showed.** New unsafe verdicts weren't shown while the pointer lay on the feed, or after a tap.

**Cause.** `:hover` paused a list with no limit.

**Fix.** It does so only for 10 s after the last movement or key.

**Test.** `test_a_pointer_that_rests_on_the_feed_does_not_stop_it`, in Chromium.

**Cost.** None.
