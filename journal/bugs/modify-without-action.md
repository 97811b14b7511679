# A `MODIFY` with no action erased the action

**Found by** the model tester `proxy`.

**How it showed.** Resetting a route's counter was turned down in `enforce`, and made the route unmodelled in `observe`.

**Cause.** By the specification such a write keeps the action. The mirror and the simulated switch both replaced it.

**Fix.** Both keep it. On a default entry it restores the program's, which stays unmodelled until the next reading.

**Tests.** `a_modify_with_no_action_keeps_the_entrys` in `entries.rs`, under `crates/hopcheck/tests/cli/proxy`.

**Cost.** None.
