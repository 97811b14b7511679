# `history` called unchecked changes `safe`

**Found by** the model tester `record1`.

**How it showed.** Past a rewind's first 100, changes that were given up had the standing `safe`.

**Cause.** Their notice had only a count.

**Fix.** It has their positions too, and the ledger applies it to each.

**Tests.** `unchecked_changes_with_no_line_of_their_own_are_named_by_position`, in `crates/truth/tests/time/proofs.rs`.

**Cost.** A new field, `other_positions`. Notices are JSON, so 0.7.0 ignores it. The total in `status` still starts afresh with each leader.
