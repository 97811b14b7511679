# One standing for a change

**Problem.** The console had eleven false all-clears (rows C1 to C11). Each view worked out a colour from the facts that it happened to have: a search had the verdict but no `unchecked` lines, and the fault panel dropped the line that said its list was incomplete.

| option | result |
|---|---|
| Have each view fetch the notices too | Every client would repeat the rule, and a search by result would still be wrong |
| Rewrite a stored verdict when a notice comes | A verdict is about its cut, and must never change |
| The history gives a `standing`, and a search by result follows it | **Chosen.** The ledger already found late findings by their steps, and now finds every notice so |

A report that came too late to be checked is indexed under `unknown` when its step is applied. Files of 0.6.0 lack that entry, so there it is found under no result. Indexing them again would mean rewriting sealed files.

**Traces.** A turned-down change and a late finding are of states that are no cut. A trace now takes a position and some later changes on top, which covers all three. To put a whole cut in the address would take 6,000 numbers.

**Wrong guesses.** An audit's finding first made its change `unsafe`, although it may have another cause, and an old test caught that. A cut was taken to have an entry for every switch, but it ends at the last that has changed, so the turned-down change was left out of its own trace.

The new tests are `python/tests/test_console_standing.py`. All twelve failed on 0.6.0.
