# Causes of the open finds

Each is by the model tester whose folder has its script, in `python/tests/finds`. No fix has been tried unless it says so. Paths are under `crates`.

| script | cause |
|---|---|
| `quorum/growth-begun-then-restart` | A sole voter waits for the nodes of its file, and [must](bugs/sole-voter-waits.md) |

Two fixes of false pages are partial. A blanket `expect` on a cause with more prefixes than it lists excuses only the new ones that it lists.
At the upgrade, an expected loss pages if its change has aged out, or is over a million steps back.
