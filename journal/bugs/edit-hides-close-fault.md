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

## An untimed change between two such changes

**How it showed.** It kept its place, so a fault that cleared and returned there was missed, with no `unchecked` line. A new random test also showed the reverse, in 1 trace of 3,000: a firm `unsafe` verdict for a black hole that never existed.

**Fix.** What held for edits holds for every untimed step. It is judged with the changes that may have overtaken it, those bear on its witnesses, and they are judged without it. The cuts that were tried before still are.
A switch that is stale from just after such a step, or an edit, bears on it too if its next change could be swapped with an earlier one.

**Test.** `crates/rewind/tests/untimed.rs`, and in `harmful_edits.rs`, `nor_do_untimed_changes` and `an_untimed_change_is_not_blamed…`.

**Cost.** Such a change's verdict may be `unknown` (`clock`). While there are sources, an untimed change's alarm waits twice the clock error longer.

## Seed 2403 was the test's mistake

A change made a switch's `spread` worse, from one port to none, and the next mended that 1.1 ms later. The switch was short of ports before and after, and the test took that old finding for the new one lasting.
It now demands a report only if the switch stays shorter than it was.
