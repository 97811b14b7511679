# A new leader forgot that an undone change could still land

**Found by** a model developer, by reading.

**How it showed.** A clear change was undone by another, its inverse was installed, and the leader changed. The change then landed, and its confirmation left the switch trusted, with a record that lacked it.

**Cause.** Only memory had the changes that were rolled back while clear.

**Fix.** They are logged, each switch's latest 1,024, in the entry that drops their facts or an earlier one.

**Test.** `nor_is_it_by_a_new_leader` in `fleet/installs/evidence.rs`.

**Cost.** New values in the log, `gate.undone-while-clear.N`, which earlier releases pass over.
