# `diff` passed over a broken premise, and `export --dst` broke one

**Found by** the model tester `shards`.

**How it showed.** A diff exited with 0 although a premise was broken on one of its sides, or put the destinations of `--dst` in doubt from elsewhere.
`check` on a narrowed export said `unknown` for a safe change.

**Cause.** A cluster counted unmodelled rules at the two recorded cuts, and never with the proposal. On files they were counted only after it.
`--dst` chose premises by the routes that they are about, and not by the packets in doubt. An export kept such a premise, and dropped its routes.

**Fix.** Both sides count, and `Proposed` reads a ledger's tables with a step on top. A premise that reaches far is checked on its own routes, and counts if its
packets are among the destinations, or among those that rewrites lead to. An export keeps all the routes of such a switch.

**Tests.** `a_diff_admits_a_premise_that_is_broken_on_either_side` and `a_narrowed_export_has_the_routes_that_its_premises_rest_on` in `crates/hopcheck/tests/cli/by_hand.rs`.

**Cost.** With `rp_filter` on any switch, a narrowed diff or export reads every route.
