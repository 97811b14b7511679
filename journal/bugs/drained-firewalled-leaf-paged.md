# A firewalled leaf that is drained on purpose pages (open)

**Found by** the model tester `fixes11` ([find 3](../finds/fixes11/FINDS.md)).

**How it shows.** The leaf's uplinks are shut with an `expect`, and its rack is then withdrawn everywhere. Every change is `safe`, and a critical page fires while the links are still down. 0.7.0 pages too, and so does the same history with no firewall.

**Cause.** `lose_behind_a_fence` replaces the expected shut's pause with a debt that is due at once.

**What we tried.** f7594ecd keeps the pause when the leaf withdraws its own route. The script then passes. But if the uplinks return and no switch has the route again, nothing pages.
A lost rack that is silent is worse than this page, so we left that part out.

**Test.** `journal/finds/fixes11/drained-firewalled-leaf-pages.py`, which is expected to fail.
