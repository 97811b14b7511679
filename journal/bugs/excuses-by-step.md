# An `expect` excused a step's every root cause, or none

- **Found by** the model tester `time` (`expect-hides-other-cause`, `expected-edit-pages`).
- **How it showed.** A change that expected the loss of one prefix opened a fault for another, which was called `expected` and never paged. An edit whose `expect`
  covered its faults paged for them, because stale switches had made its verdict `unknown`.
- **Cause.** A root cause took `expected` from its step's verdict.
- **Fix.** It keeps the `expect` entries of the steps that add to it, and they excuse their own headers, whatever the verdict.
- **Tests.** `paging::an_expect_for_one_prefix…`, and `paging::what_changes_expected_of_a_root_cause…` for the other direction.
- **Cost.** Two more fields in the register's JSON. A fault that 0.5.0 stored as expected stays so for all its headers. In small tables, a step with an `expect`
  that isn't only routes is audited on both sides.
