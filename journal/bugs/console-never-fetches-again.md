# A verdict that was opened in an outage never came

**Found by** the model tester of the console.

**How it showed.** It stayed "Failed to fetch" once the gateway was back.

**Cause.** Nothing tried again.

**Fix.** The panel does, after any failure that may pass.

**Test.** `test_a_verdict_that_was_opened_in_an_outage_is_shown_after_it`, in Chromium.

**Cost.** None.
