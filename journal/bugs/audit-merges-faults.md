# An audit told of one old report's loop, and blamed bystanders

**Found by** the model tester `record1`.

**How it showed.** Of two standing loops one got a line. A later `set_port` took the blame for both, and its `expect` excused them.

**Cause.** One audit covered all the steps, with one witness for each root cause, which went to the last step that touched its header.

**Fix.** Where an audit finds a fault, each half of the steps is audited again. A witness goes to the narrowest step on its path.

**Tests.** `an_audit_tells_of_each_old_reports_loop_and_blames_no_bystander`, in `crates/truth/tests/time/proofs.rs`.

**Cost.** Up to 2,048 small audits, or about a second's work, in place of one. Past that, a root cause is told of fewer steps.
