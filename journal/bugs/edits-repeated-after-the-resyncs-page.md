# Edits and intents that are repeated after a restore's resyncs page

**Found by** the model tester `operator9` (finds 5 and 6). It is open.

**How it showed.** The manual had the resyncs first. A leaf that was then added again paged before it had resynced, and an intent that was set again paged for a break that the lost log had expected.

**Cause.** By reading, the outbox's holds and the lost log's acceptances both end with the last resync.

**Tried.** Nothing in the product. The manual now has the order that works, which doesn't help where agents resync by themselves.

**Test.** The tester's `switch-added-again-pages-before-resync.py` and `intents-set-again-page-expected-break.py`.
