# A gated line's retry and its first copy had different outcomes

- **Found by** a model tester (`tally`: `refused-retry-recorded`, `turned-down-retry-refused`).
- **It showed** in two ways, once an edit had removed the line's switch. A retry was refused with `"recorded": false` while the first copy, which waited for a stale switch, was recorded. And a line that had been turned down lost its verdict.
- **Cause.** The leader refuses such a line before the gate sees it. It neither asked whether the attempt had been turned down, nor told the copies that were in the gate.
- **Fix.** An attempt with an outcome goes to the gate, which repeats that. A refusal turns down the copies that are undecided, also if it is for want of a base.
- **Tests.** The last two in `crates/cluster/tests/fleet/refusals.rs`.
- **Cost.** None.
