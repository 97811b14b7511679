# With a deadline, verdicts went missing

**Found by** the model testers `clients` and `record`.

**How it showed.** One line passed `deadline_ms` while a later line of its switch was answered. The later verdict was never sent, and the call ended well, so a looping change got its neighbour's `safe`.

**Cause.** The overdue line stayed open in its switch's lane, and the call ended without looking at what waited behind it.

**Fix.** An overdue line leaves its lane, and is still delivered. A call ends only once every verdict is taken. HTTP and Python fail if the count of verdicts is wrong.

**Tests.** The first two in `crates/gateway/src/core/tests/lanes.rs`.

**Cost.** None.
