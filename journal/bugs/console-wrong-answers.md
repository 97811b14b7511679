# The console shows all-clears and answers that aren't true

**Found by** the model tester `console`, in Chromium. The numbers are those of its table.

| # | how it showed | cause | fix |
|---|---|---|---|
| 2, 9 | An expired suspicion was a green "withdrawn". A fault found by an audit was blamed on the change | The label ignored `expired` and `audit` | "expired", in amber, and "touches a fault" |
| 3 | A late finding opened the withdrawal at its position | The address named no sort of notice | It does |
| 4, 5 | "Open faults 0" and "None." with no verifiers, a paused gateway, a blind switch or an unmodelled rule | Both went by the last list alone | Both go by the status too, and say "not known" or "or more" |
| 7 | "Trace this packet" was green for a turned-down change | The trace is of a recorded cut | A trace in which no path ends as the witness did says "another state" |
| 8 | Unchecked verdicts were dropped from the feed | The gateway sampled by result alone | It samples only those that are safe and checked |
| 10 | A list froze under the pointer, unmarked | It is meant to stand still | It says so |
| 11 | A long number in `meta` was rounded | `JSON.parse` | Its text is kept |
| 12 | A search by what the page printed found nothing | Commas, the locale's times, an "until" at the start of its day, and turned-down changes having their own numbers | The page prints times as it takes them, and takes the rest. "any" reads "any recorded" |
| 13 | A link opened the first witness | The address named none | It does |
| 14 | No safe change was sampled in a burst | The one sample was the position that had been shown already | That position is asked for apart |

**Tests.** The last ten in `python/tests/test_console.py`, each in a real browser.

**Cost.** One more request for each refresh of the feed.

6, that a search found no late finding, has [a file of its own](search-misses-late-findings.md).
1 is the cluster's list of faults in large tables (row 2.34), which the console only shows.
