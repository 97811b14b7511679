# A verdict stayed green after a late finding

**Found by** the model tester of the console.

**How it showed.** An open verdict, and the rows of a search, stayed green once a late finding had made the change unsafe.

**Cause.** Both were fetched once. Only the feed heeded notices.

**Fix.** The open verdict is fetched every 2 s. A search's rows are reviewed by the feed's code, now in `standing.js`, and say that they are out of date if the feed skips positions.

**Test.** `test_an_open_verdict_and_a_search_learn_of_a_late_finding`, in Chromium.

**Cost.** One search of one position every 2 s for each open verdict.
