# A new leader knew too little of pending changes

**Found by** the model testers `operator4` (finds 1 and 5), `record4` (1 and 2) and `clients3` (6).

**How it showed.** An awaited change whose step retention had dropped was forgotten. A report over an overdue change set nobody back. A change that a leader of 0.7.0 had cleared counted as never clear. Each gave a wrong answer to a `wait`. A failed install paged as a lost prefix.

**Cause.** Each was known only from the step, or only in memory.

**Fix.** A page of facts names each of its changes. An overdue change's rules are read again, and failing that any overlapping report of its switch counts as overwriting it. A checkpoint says whether its leader kept facts. The latest 4,096 retractions are logged ahead of their steps.

**Test.** `crates/gate/src/installs/tests.rs`, and `fleet/installs/evidence.rs`.

**Cost.** Checkpoints and pages of facts have a second part, and there are values `gate.retracted.*`. Earlier releases pass over all three.
