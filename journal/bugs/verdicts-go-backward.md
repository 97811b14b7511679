# A switch's verdicts came out of order

**Found by** the model tester `clients`, for lines with no `seq`. The case of a resync was known from reading the code.

**How it showed.** A gated line with no `seq` was answered before its switch's earlier numbered one. A resync that was sent again ahead of held lines was answered
before them, if another client had released them.

**Cause.** A missing `seq` sorted first, in the gateway's lanes and in the client's order of resending, and in an atomic dry run, which then judged the wrong state.
A gateway can order only the lines that it has read.

**Fix.** Unnumbered lines keep their order of arrival, until the gate gives them a `seq`. The Rust client keeps a recorded verdict back until the lines that it overtook are answered.

**Tests.** `a_line_with_no_seq_keeps_its_place_in_an_atomic_dry_run` in `crates/cluster/tests/fleet/steps.rs`.
The last two in `crates/gateway/src/core/tests/lanes.rs`, and in `crates/client/src/session`, `a_line_with_no_seq_keeps_its_place_among_its_switchs` and
`a_resync_that_was_resent_ahead_of_held_lines_is_reported_after_them`.

**Cost.** None.
