# `wait`, `confirm` and `undo` acted on another change after a restore

**Found by** reading, and for gRPC the model tester `connect4` (find 5).

**How it showed.** A command that waited through a restore confirmed or undid whichever change had its `seq`.

**Cause.** The commands named no log, and gRPC's `Submit` passed over the header.

**Fix.** `Submit` checks it. The commands refuse a log that began after they did. One that starts later can only be told, so the recipe sets `HOPCHECK_LINEAGE`.

**Test.** `python/tests/test_installs.py`.

**Cost.** One more round trip for `wait` and `confirm`.
