# Losing sight of a proxied switch opened and ended pages

**Found by** the model tester `proxy` (find 6).

**How it showed.** An unreadable switch, or a route that became unmodelled, paged as a black hole. A broken gNMI subscription resolved a dead link's page.

**Cause.** Pages judged whatever lay under the unmodelled rule.

**Fix.** A sample waits while an unmodelled rule stands for the route or the tables that it lacks. An alert that only a step with a new unmodelled rule for all headers has mended goes on until that switch has no such rule. Having the proxy keep the port down was dropped on paper: no packet would come to the rule, so a port that came up unseen would leave verdicts `safe`.

**Test.** `what_an_unmodelled_rule_stands_for_is_no_outage_until_that_is_known` and `a_port_that_only_counts_as_up_ends_no_page` in `crates/faults/tests/tracking/paging/sight.rs`.

**Cost.** `audit` and `faults` still list what lies under the rule. The stored record has fields `unseen`, which 0.7.0 passes over.
