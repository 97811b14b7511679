# A search waited a minute for dead verifiers

**Found by** the model tester of the console.

**How it showed.** A search for unsafe verdicts ended with "signal timed out".

**Cause.** A search by result waits for every verdict in its span, rightly.

**Fix.** While the cluster isn't ready, the page searches up to the last stored verdict, and says so. A search that ends at a time still waits, but says why.

**Test.** `test_a_search_by_result_lists_what_was_judged_before_the_verifiers_died`, in Chromium.

**Cost.** None.
