# A new leader let a real loop expire

**Found by** the model tester `ledger`.

**How it showed.** A switch caught up in time, reviews were held up for longer than the rewind window, and the leader changed. The loop was withdrawn as `expired`.

**Cause.** A new leader knows no source's progress, and took its last look at an old suspicion before any report had come.

**Fix.** Nothing expires until each source that the leader hasn't heard has had a window, counted from the takeover or from when the roster says that it fell silent.

**Test.** `a_new_leader_lets_a_switch_say_that_it_has_caught_up` in `crates/truth/tests/time/unknown.rs`.

**Cost.** After a failover a suspicion can stay open for one more window. If the switch caught up and then never reports to the new leader, it still expires.
