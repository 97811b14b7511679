# An abandoned load with no header could empty a later base

**Found by** reading (K6).

**How it showed.** A paused gateway read the first block before the hang-up behind it.

**Cause.** Only a client that sends `hopcheck-load` proves that it is still there.

**Fix.** The gateway holds the first block of any other load for half a second, and drops it if the call ends meanwhile. A hang-up that the network delays for longer cannot be told from a client that waits.

**Test.** `tests/cli/loads.rs`.

**Cost.** Half a second for each such load.
