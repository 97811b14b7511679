# An abandoned load with no header could empty a later base

**Found by** reading (K6).

**How it showed.** It never has. By reading, a paused gateway can pass the first block on before it reads the hang-up behind that.

**Cause.** Only a client that sends `hopcheck-load` proves that it is still there.

**Fix.** The gateway holds the first block of any other load for half a second, and drops it if the call ends meanwhile. A hang-up that the network delays for longer cannot be told from a client that waits.

**Test.** `tests/cli/loads.rs` sets that scene, but passes without the fix too, probably because the hang-up is read before the leader answers.

**Cost.** Half a second for each such load.
