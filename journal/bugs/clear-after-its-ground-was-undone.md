# A change was clear although the one that it counted on had been undone

**Found by** the model tester `gate`.

**How it showed.** The earlier change had run out before its undo. The later one's sender then waited, was told `clear`, and made a loop.

**Cause.** An undo set others back only if its change was still pending.

**Fix.** It otherwise sets back all that overlap the inverse. If that leaves rules alone, it also sets back the switch's later pending changes and those that overlap them. A line with `undoes` no longer takes the leader's shortcut for plain routes.

**Tests.** `crates/cluster/tests/fleet/installs/overlaps.rs`.

**Cost.** The undone change's position isn't known by then, so an earlier overlapping change of another switch may be gated again for nothing.
