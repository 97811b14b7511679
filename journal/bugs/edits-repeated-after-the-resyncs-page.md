# Edits and intents that are repeated after a restore's resyncs page

**Found by** the model tester `operator9` (finds 5 and 6). Find 5 is mended, and find 6 is open.

**How it showed.** The manual had the resyncs first. A leaf that was then added again paged before it had resynced, and an intent that was set again paged for a break that the lost log had expected.

**Cause.** The outbox held new alerts only until the last resync of the backup's switches. By reading, the lost log's acceptances count only for what a first resync brings.

**Fix.** In a restored log, any new alert waits while a switch of its root cause awaits its resync. That switch pages as a blind spot meanwhile. The manual has the order that works, which doesn't help where agents resync by themselves.

**Tried.** Nothing for the intent. It needs a stored record of which intents are set for the first time since the restore, and a mistake there would silence a real break.
Nor for routes to a switch that has yet to be added again: in the record, they do lead out of an unlinked port.

**Test.** `a_fault_at_a_switch_that_is_added_again_after_the_resyncs_waits_for_its_own` in `crates/faults/src/alerts/tests.rs`. The tester's `intents-set-again-page-expected-break.py` still fails.

**Cost.** A real fault at such a switch pages only after its resync and a sweep.
