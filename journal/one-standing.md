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

## Reference

The details that the manual leaves out, as of 413c3f24.

### What the console shows

Choose a verdict or a fault to see its witness: the page's address then names it, and can be shared. It names the witness, a trace's cut, and one time
that a fault was open, and says so if a restore has lost that. Where the list of
verdicts skips positions, as after a hidden tab, a row marks the gap, and the unsafe and unknown ones in it are fetched.
A change is green only while nothing has been said against it: a late finding makes it "unsafe later", and an `unchecked` or `expired` line "unchecked".
A fault is "cleared" only if the cluster is sure, and otherwise "can't tell". An outage that [no audit lists](../docs/faults.md#open-faults) ends as "no longer listed". "Trace this packet" follows a witness on the tables that had it, also for a turned-down change or a late finding.
A trace through an unmodelled rule or a blind switch is `unknown`. With no answer for three seconds, the health tables are marked as out of date.
The count of open faults is "not known", or "or more", beside a blind switch or an unmodelled rule, and while the cluster isn't ready. So is the count of rules then. A list stands still under the
pointer or the keyboard's focus, and says so. A search takes times and positions as the page prints them, and "until" includes all of its day, minute or second. So does a trace of a whole second.
The large drawing has only the path's own switches, and the strip below it shows where they lie among
all the others. Tiers are worked out from the links, not from names. The console only reads.
