# A late copy of a refused report made its switch blind again

- **Found by** a model tester (`tally`: `late-refusal-blinds-again`).
- **It showed** as a safe change that was turned down, after a paused gateway had delivered a clash that a resync had already cured.
- **Cause.** Only refusals whose ground may pass were remembered, so a copy of a clash or of a malformed report counted as new.
- **Fix.** Every refusal that makes a blind spot is remembered by its `sending`, and a copy leaves the blind spots alone.
- **Tests.** `crates/cluster/tests/fleet/refusals.rs`.
- **Cost.** Each such refusal takes a place in the gate's memory.
