# Nested port ranges overflowed an audit's stack

**Found by** the model tester `audits`.

**How it showed.** With 4,000 nested permits below a deny, `audit` aborted. With 12,000, nodes took gigabytes.

**Cause.** Each overlapping `out` filter was an exception, even one that can never act. The search recursed once for each, and each level kept a list of the others.

**Fix.** Filters below one that covers the cube in their list are no exceptions. Both searches also give up past 400 levels, or 500,000 kept branches, and the walk takes over.

**Tests.** In `crates/compare/tests/bulk.rs`: `nested_permits_are_audited`, `a_search_that_would_nest_too_deeply_leaves_its_class_to_the_walk`.

**Cost.** A step that nests more than 400 filters, and has too many classes for the walk, is `too_complex`.
