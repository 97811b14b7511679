# Replacing the leader lost the cluster's time

**Found by** the model tester `operator`.

**How it showed.** If the new log node was elected next, over a hundred timed changes were `unchecked`.

**Cause.** A log node heard the time only from the peers in its file, which lacked the leader that it replaced.

**Fix.** It also answers the pings of whichever node it follows, for as long as it does.

**Weighed.** Dialling all members would dial the real log from a drill, which lists the backup's members for a moment.

**Test.** `even_from_a_leader_that_its_file_lacks` in `crates/uplink/tests/presence.rs`.

**Cost.** One more link. A node that is elected within about a tenth of a second of first hearing a leader still has no time.
