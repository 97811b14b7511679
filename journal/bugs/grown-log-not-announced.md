# Gateways didn't find the next leader of a log that had grown

**Found by** the model tester `quorum` (grown-log-lost-with-its-first-node).

**How it showed.** A log grew from one node to three, and the first died. The others elected a leader, which no gateway or verifier dialled.

**Cause.** A leader named the members only when a link began. Followers name them all the time, but a log of one had none that anyone knew.

**Fix.** A leader names them again, at the next beat after they change.

**Test.** `gateways_and_verifiers_find_the_next_leader_of_a_log_that_has_grown_from_one_node`. **Cost:** a copy of the log's status for each beat of a link.
