# An `expect` excused a step's every root cause, or none

- **Found by** the model tester `time` (`expect-hides-other-cause`, `expected-edit-pages`, `expected-verdict-hides-late-fault`, `audit-finding-ignores-expect`).
- **How it showed.** A change that expected the loss of one prefix opened a fault for another, which was called `expected` and never paged. An edit whose `expect`
  covered its faults paged for them, because stale switches had made its verdict `unknown`. An expected verdict kept an unexpected late finding of its kind
  from being reported. The audit of a report that was too old ignored its `expect`.
- **Cause.** A root cause took `expected` from its step's verdict. Rewinds passed over every kind that had been told of a step.
- **Fix.** It keeps the `expect` entries of the steps that add to it, and they excuse their own headers, whatever the verdict. Rewinds look again for the kinds that a
  step expects some of, and the leader drops repeats. An audit's finding is taken from outside the report's `expect` if it can be, and makes no alarm of its own.
- **Tests.** `paging::an_expect_for_one_prefix…`, and `paging::what_changes_expected_of_a_root_cause…` for the other direction.
  `paging::an_expected_verdict_hides…` and `paging::the_audit_of_a_report…`.
- **Cost.** Two more fields in the register's JSON. A fault that 0.5.0 stored as expected stays so for all its headers. In small tables, a step with an `expect`
  that isn't only routes is audited on both sides. Rewinds do more for steps with an `expect`.
