# An edit among close changes could hide a fault

**Found by** reading the stated limits, and then by a new random test with harmful edits.

**How it showed.** A change made a black hole, and an edit kept the next change from ending it. No line reported it, not even `unchecked`. That took 1 trace in 1,500.
Beside a new VRF, a change was `unchecked` if any close one had a rewrite.

**Cause.** The search for how long a finding stood passed over edits, and stopped at a change that might need a new VRF.

**Fix.** Later edits are steps of that search, which a way may take or leave. A change that names a VRF or a switch which the network lacked can only follow them.

**Test.** `crates/truth/tests/time/harmful_edits.rs` and `crates/rewind/tests/edits.rs`. The latter used to demand `unchecked`, and now demands the answer.

**Cost.** A few more walks for a finding within three times the clock error of an edit.

**Left.** An edit has no clock, and counts as made between the changes stamped before and after it. Where the clocks have swapped two of those there is no such moment, and the test
skips the trace. With the edit put after both, 7% of all traces failed, mostly in the edit's own findings. Both orders of the two changes are judged, but each change only on the
network of its stamp, and no line says `unchecked`. Judging the edit in other places wasn't tried. The last test in `harmful_edits.rs` is expected to fail.
