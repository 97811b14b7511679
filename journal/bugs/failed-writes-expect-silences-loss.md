# A failed write's `expect` excused another write

**Found by** the model tester `proxy3`.

**How it showed.** In an outage of the log, a rack that a later write lost never paged.

**Cause.** The fix that carries an `expect` over to the next resync kept it even if the switch had done nothing.

**Fix.** It is kept only if the write did something, or may have. By reading, a prefix that is retired, restored and then lost in one outage is still excused.

**Test.** `but_not_that_of_a_write_which_failed`, in the proxy's `blind.rs`.

**Cost.** None.
