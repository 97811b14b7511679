# The second judging skipped gated changes, and hid differences beside unmodelled rules

**Found by** the model that reviewed the design.

**How it showed.** With one timed source, 160 gated changes got no second judging, where they got 18 without. By reading, any unmodelled rule in a shard turned
each difference into "given up", while agreements still counted as "same".

**Cause.** A replica sampled no stamped step whose answer it was told, since a weighing may have altered that. But a gated step is never weighed.
`Engine::recheck` dropped findings that such a rule might bear on, although even a suspected one rules out `safe`.

**Fix.** Gated steps are sampled, and a difference is a late finding with its witness. Findings go through `doubt::qualify`: a firm one is a late finding, any
other makes the change `unchecked`, and both count as "different". A witness now also counts if the search gives up after finding it.

**Tests.** `so_does_a_gated_one_beside_a_timed_source` and `and_one_beside_an_unmodelled_rule_…` in `crates/cluster/tests/fleet/slow_steps.rs`.

**Cost.** A sampled gated step takes the replica's trial steps back once.
