# The gate told a controller to install a change that had been undone

- **Found by** a model tester (`known`: `resend-after-undo`).
- **It showed** as `safe`, `recorded` and exit status 0 for a line that would now loop.
- **Cause.** Only lines with a key were held against later changes.
- **Fix.** Every gated repeat is. One with no key keeps its position and result, gains `"undone": true`, and exits with 2. Later lines of its own submission don't count.
- **Tests.** `cli/late_copies.rs`, `python/tests/test_resends.py`.
- **Cost.** The log keeps the submission of each gated step, which is one more page for each batch of them.
