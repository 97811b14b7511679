# A long error was asked for again without end

**Found by** the model tester `clients`.

**How it showed.** `history --switch` with a name of 20 KB never ended.

**Cause.** The error repeated the name, and passed the client's limit on headers, which looks like a passing failure.

**Fix.** The gateway cuts the middle out of any gRPC error of over 2 KiB, in one place for all calls.

**Tests.** `python/tests/test_outages.py`.

**Cost.** None.
