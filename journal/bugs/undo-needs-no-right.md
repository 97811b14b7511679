# `undo` recorded a local prefix that its credential may not

**Found by** the model tester `clients`.

**How it showed.** A switch's credential without `--expect-anything` brought back a local /8 that an administrator had removed.

**Cause.** The gateway checked an empty change, and the gate knew no rights.

**Fix.** The gateway sends `NarrowUndo` for such a credential, and the gate checks the very inverse that it would place.

**Tests.** `crates/hopcheck/tests/cli/upkeep/rights.rs`.

**Cost.** A new request, so an upgraded cluster has the check from format 2.
