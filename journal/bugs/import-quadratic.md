# `import` took quadratic time on a border router

**Found by** the model tester `feeds`.

**How it showed.** 150,000 routes out of an edge port didn't end in a minute.

**Cause.** Each unannounced prefix was held against all that were already declared local.

**Fix.** The prefixes around it are looked up.

**Test.** `a_large_table_that_one_router_alone_has_is_imported` in `crates/feeds/tests/feeds/odd_text.rs`.

**Cost.** None.
