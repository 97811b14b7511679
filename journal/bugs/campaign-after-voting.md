# A node deposed the leader that it had just voted for

**Found by** the simulation: `five_log_nodes_ride_out_a_restart…` once waited 650 ms against its 500. The extra read that was blamed had only moved the timing. 13 of 120 seeds of that drill waited 400 to 770 ms.

**Cause.** A restart with a node gone raises the term, and all then campaign within milliseconds. One decided to, granted a vote, and only then had its command carried out. So it asked for pre-votes for the term after, got them since no leader
had been heard yet, deposed the winner, and lost with its shorter log. Three terms with no leader made the timeout four times as long.

**Fix.** A node asks for pre-votes only for the term that follows the one in which it found the leader silent. That only withholds messages, so it can't be unsafe.

**Test.** The simulation's `elections`, which failed 11 of 12 seeds. One of the 120 seeds of the drill still waits, for 1.3 s: the restarted node is receiving a snapshot when a second node is lost, so there is no quorum yet.

**Cost.** None.
