# A log node on too old a release was shown as waiting for its peers

**Found by** an earlier model tester.

**How it showed.** `log status` pointed at `log recover`, and the node logged 70 lines a second.

**Cause.** The node knows only that its peers turn it away. Each refused link was logged.

**Fix.** `log status` compares the releases in the nodes' greetings, so it works for a node of 0.7.0 too. The same refusal of one machine is logged once in 10 s.

**Tests.** `a_node_that_is_too_old_for_its_peers_is_said_to_be` in `crates/log/tests/log/admin.rs`, and `net/src/warnings.rs`.

**Cost.** None.
