# A drill at a real log node's address stopped the other real nodes

**Found by** an earlier model tester.

**How it showed.** They took their cluster file to be out of date.

**Cause.** Only the ledger knew that a log was a drill, and nodes compare histories before they read any entry.

**Fix.** A drill's history has a fixed author. A node that holds a real log doesn't stop for a file that names one.

**Tests.** `a_drills_file_stops_no_node_of_the_real_log` in `rejoin/tests.rs`.

**Cost.** None. Release 0.7.0 only compares authors.
