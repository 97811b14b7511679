# A phantom pages as a stale switch catches up (open)

**Found by** the model tester `record13` ([find 2](../finds/record13/FINDS.md)).

**How it shows.** A switch has been stale for longer than `--after`, and catches up. In 2 of 84 tries, a loop that never existed paged as critical for about half a second. 0.7.0 paged in both of its runs.

**Cause.** Unchecked. The list of blind switches is probably newer than the sweep's cut.

**What we tried.** Nothing. It came minutes before the freeze.

**Test.** `journal/finds/record13/catching-up-pages-phantom.py`, which is expected to fail, but seldom shows it.
