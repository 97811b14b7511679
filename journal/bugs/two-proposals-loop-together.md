# Two proposals passed, and looped together

**Found by** the model tester `agent`.

**How it showed.** Each deleted one of two rules that drop the same packets. The second was made while the first was pending, and put that rule back in the record.

**Cause.** A proposal sets all filters from the router's rules, and its only guard was the `seq`, which a confirmed install didn't take.

**Fix.** `--propose` fails while the recorded filters aren't the router's. Every change of the firewall takes a `seq`. A proposal that alters rules but no filter sets a premise, which keeps it pending until the rules change.

**Tests.** `crates/hopcheck/tests/cli/agent/proposals.rs` and `crates/agent/src/reporter/tests/pending.rs`.

**Not chosen.** A digest of the rules in the record would have to match between an edited dump and the router's own listing, with its handles.

**Cost.** A change of the firewall that alters no filter is now an empty report.
