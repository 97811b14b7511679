# Three ways in which a report overtook a pending install in silence

**Found by** record6 (2, 3 and 6), a model tester.

**How it showed.** A real loop of seconds had only `safe` verdicts and no `unchecked` line, if the report had no time (3), or was waiting for its turn when the gate passed the change (6).
Past 16 such reports at once, `history` called the rest `safe` (2).

**Cause.** Only timed reports were watched. A pending change was watched from the present, though its stamp is up to the longest wait earlier, so no rewind took it back either.
And the gate's lines counted `others` by code of their own, which left out the positions.

**Fix.** An untimed report counts as installed when it is placed, unless it is a resync or an inverse. A change is watched from the earliest date that its stamp can have.
The gate and the reviewer share `unchecked_lines`.

**Test.** In fleet's `pending.rs`: `so_is_one_that_was_waiting_for_its_turn…`, `a_crowd_of_them_is_counted_with_its_positions`, and two more cases of `so_it_is_once…`.

**Cost.** More `unchecked` lines, for reports that overlap a change which is pending on an agent's switch. These loops get no witness.

After this fix, fixes7 (2) found that a new leader took an ended gated change for an untimed report. It now reads the step's stamp. The test is `a_new_leader_takes_no_gated_change…`, which we didn't run without that mend.
