# After a restore, `deploy` undid somebody else's change

**Found by** the model tester `clients`.

**How it showed.** An install hung through a restore and then failed. A resync had the same `seq` by then, and was undone.

**Cause.** The client asked for the log's name just before the `undo`, and the gateway ignored that name for `wait` and `confirm`.

**Fix.** The client keeps the name from the response that had the verdict, and the gateway checks it for all three. The commands have no verdict to go by, but undoing the resync that ended a blind spot now makes the switch blind again.

**Tests.** `python/tests/test_installs.py`.

**Cost.** A client remembers its last 100,000 gated changes. To undo a new log's change under such a `seq`, use another client.
