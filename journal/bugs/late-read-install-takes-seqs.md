# An install that the agent read late took two `seq`s

**Found by** the model tester `fixes7` (find 7).

**How it showed.** The agent was paused for 0.3 s over an install. The next change got `seq` 5 in place of 3, so a controller that counts for itself was refused.

**Cause.** Any write that was read over 50 ms late came after two marks of a vague span. But an install alters nothing in the record, whenever it was made.

**Fix.** Writes that are all installs take no marks, unless a change's values are for the same packets, since its pieces may then have been far apart.
The marks also covered a report that overtook the install during the stall. So the agent now confirms such an install 100 ms later, which is as far as the cluster dates a confirmation back.

**Test.** `an_install_that_is_read_late_takes_no_seq_unless_its_pieces_are_for_the_same_packets` in `agent/src/reporter/tests/pending.rs`.

**Cost.** Those 100 ms, in which an overlapping report is `unchecked` for nothing.
