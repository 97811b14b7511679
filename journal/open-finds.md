# Causes of the open finds

Each is by the model tester whose folder has its script, in `python/tests/finds`. No fix has been tried unless it says so. Paths are under `crates`.

| script | cause |
|---|---|
| `quorum/moved-node-past-the-refusal` | `node_of` in log/src/replica.rs lets the file's address win, and an empty node joins as a voter whose logged address isn't its own |
| `quorum/grown-log-lost-with-its-first-node` | A leader never announces changed members (node/src/log_node/links.rs, uplink) |
| `quorum/drill-follower-displaces` | log/src/history.rs counts only a restore's author, and not every node that holds it |
| `quorum/restore-with-one-gone` | The same rule waits for a silent node, although a majority is promised to be enough |
| `quorum/growth-begun-then-restart` | log/src/rejoin/mod.rs has a sole voter wait for the nodes of its file |
| `copies/resend-undone-by-own-stream` | cluster/src/lookups.rs excuses every later line of the first submission |
| `pages/flap-leaves-prefix-lost` | faults/src/alarms/alarm.rs ends an undone step's alarm on its one witness |
| `pages/recursive-tunnel-stalls-alerts` | The leader's thread for alarms stays busy. A round probably has no bound on time; it wasn't profiled |
| `pages/flap-forgets-expect` | The root cause opens again with no `meant` |
| `pages/expected-loss-changes-cause` | `goes_on_from` inherits only from a cause that the same step cleared |

Two fixes of false pages are partial. A blanket `expect` on a cause with more prefixes than it lists excuses only the new ones that it lists.
At the upgrade, an expected loss pages if its change has aged out, or is over a million steps back.
