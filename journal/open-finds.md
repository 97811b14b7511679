# Causes of the open finds

Each is by the model tester whose folder has its script, in `python/tests/finds`. No fix has been tried unless it says so. Paths are under `crates`.

| script | cause |
|---|---|
| `quorum/growth-begun-then-restart` | A sole voter waits for the nodes of its file, and [must](bugs/sole-voter-waits.md) |
| `copies/resend-undone-by-own-stream` | cluster/src/lookups.rs excuses every later line of the first submission |
| `pages/flap-leaves-prefix-lost` | faults/src/alarms/alarm.rs ends an undone step's alarm on its one witness |
| `pages/recursive-tunnel-stalls-alerts` | The leader's thread for alarms stays busy. A round probably has no bound on time; it wasn't profiled |
| `pages/flap-forgets-expect` | The root cause opens again with no `meant` |
| `pages/expected-loss-changes-cause` | `goes_on_from` inherits only from a cause that the same step cleared |

Two fixes of false pages are partial. A blanket `expect` on a cause with more prefixes than it lists excuses only the new ones that it lists.
At the upgrade, an expected loss pages if its change has aged out, or is over a million steps back.
