# `confirm` hung, and the leader spun, on a log with no gated change

**Found by** the model tester `gate`.

**How it showed.** `confirm` of a plain report never answered, and the leader used a core from then on.

**Cause.** A confirmation waits for the next checkpoint, and none was ever due before the first.

**Fix.** A confirmation makes the first one due.

**Tests.** `crates/cluster/tests/fleet/installs/evidence.rs`.

**Cost.** None.
