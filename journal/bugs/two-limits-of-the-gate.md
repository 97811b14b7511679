# Two wrong answers of the gate that stay

**Found by** model developers and testers, by reading. What is left of each was weighed again on paper, and no fix for it was run.

**An untimed resync from before a restore ends its switch's blind spot.** Its line is the same as that of a fresh one, and the log that had its `seq` is gone. A sender that hung before its first try shows the cluster nothing else, so no fix covers all cases. hopcheck's clients [don't send one again](submit-crosses-a-restore.md) to another lineage, which covers a sender that hung after its first try. The rest is an expected failure in `fleet/restores.rs`.

**A shut passes though a Linux far end's daemon withdraws a route.** The far end could claim that all its routes by the link go, as other routers do. But its kernel keeps the link's own subnet. Under a default route, every shut of a link would then be `unknown` unless it deleted a route that the router never deletes. The premise has to tell the daemon's routes from the kernel's, which its stored form can't yet. `known_issue_a_shut_is_in_doubt_if_the_far_ends_daemon_withdraws_a_route` in `feeds/tests/feeds/open_bugs.rs` is expected to fail.
