# An agent of the last release stops at the cluster's upgrade

**Found by** the model tester `keeper` (`old-agent-stops-after-upgrade`). The fix of [removed-but-kept](removed-but-kept.md) made it.

**How it showed.** Agents are upgraded after the cluster. If a switch or VRF had ever been removed, each agent of 09f60b3 stopped reporting at the upgrade, and exited when restarted.
That release's `show`, `plan` and `intents suggest` failed too.

**Cause.** The network had gained `removed_switches` and `removed_vrfs`, and its reader refuses unknown fields.

**Fix.** gRPC's `Network` and `Tables` give removed names, and their rules and intents, only with `with_removed`, which the Rust client sets. HTTP always gives them.

**Test.** `questions::a_client_that_does_not_ask_is_told_nothing_of_removed_switches_or_vrfs`.

**Cost.** Two request fields. The commands of 73f5a3c6 and 01cb2caa don't ask either, and nothing tells them from 09f60b3's. Until they are upgraded, their `export` leaves
those rules out as 09f60b3's did, and their `show` fails on a rule that looks up a removed VRF.
