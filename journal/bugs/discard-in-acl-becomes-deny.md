# A `discard` in an ACL was recorded as a `deny`

**Found by** the model tester `proxy`.

**How it showed.** `enforce` installed a black hole that is `unsafe` when gated by hand.

**Cause.** It was meant for programs with one `drop`, but the manual said otherwise.

**Fix.** An action means what the mapping says. A table may list actions as its `denies`. The model has no discard on the way out, so that is unmodelled.

**Tests.** `a_discard_in_an_acl_is_a_black_hole_unless_its_table_calls_it_a_deny` in `entries.rs`, under `crates/hopcheck/tests/cli/proxy`.

**Cost.** A mapping whose ACLs deny by a `"discard"` action needs `denies`.
