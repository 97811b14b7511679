# An edit among close changes could hide a fault

**Found by** reading the stated limits, and then by a new random test with harmful edits.

**How it showed.** A change made a black hole, and an edit kept the next change from ending it. No line reported it, not even `unchecked`. That took 1 trace in 1,500.
Beside a new VRF, a change was `unchecked` if any close one had a rewrite.

**Cause.** The search for how long a finding stood passed over edits, and stopped at a change that might need a new VRF.

**Fix.** Later edits are steps of that search, which a way may take or leave. A change that names a VRF or a switch which the network lacked can only follow them.

**Test.** `crates/truth/tests/time/harmful_edits.rs` and `crates/rewind/tests/edits.rs`. The latter used to demand `unchecked`, and now demands the answer.

**Cost.** A few more walks for a finding within three times the clock error of an edit.

## Between two changes that the clocks have swapped

**Cause.** An edit counted as made between the changes stamped before and after it. Where the clocks have swapped two of those there is no such moment, and each was judged only on the network of its stamp.

**Fix.** If two such changes touch the same headers, the edit may come after both. It is judged with the later one, which also bears on its witnesses, and that one is judged without the edit.
For other headers the moment exists, so a wave beside an edit costs little more. The search for how long a finding stood now knows that an entry which an edit adds is new.

**Test.** The random test no longer skips these traces. It skips only a header whose order is a matter of definition. Of 9,000 traces, 6 had a miss of this kind.

**Tried first.** Without that care for new entries, 6 traces in 2,500 lost a finding that the old code had.

**Cost.** Such an edit's verdict may be `unknown` (`clock`), with a late finding or a withdrawal to follow. An edit's alarm waits twice the clock error longer.

**Left.** An untimed change between two such changes still keeps its place, so a fault that clears and returns there is missed with no `unchecked` line. The same fix should suit it, but makes such verdicts `unknown` too, and wasn't tried. `crates/rewind/tests/untimed.rs` has the expected failure.
