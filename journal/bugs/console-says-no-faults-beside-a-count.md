# The list of faults said "None." beside a count of one

**Found by** the model tester of the console.

**How it showed.** For up to 1.8 s after a fault opened.

**Cause.** The list ignored the status, which is fetched more often.

**Fix.** It claims to be empty only if the status agrees.

**Test.** `test_the_list_of_faults_is_not_called_empty_while_the_header_counts_one`, in Chromium.

**Cost.** None.
