# Causes of the open finds

Each is by the model tester whose folder has its script, in `python/tests/finds`. No fix has been tried unless it says so. Paths are under `crates`.

| script | cause |
|---|---|
| `quorum/growth-begun-then-restart` | A sole voter waits for the nodes of its file, and [must](bugs/sole-voter-waits.md) |
