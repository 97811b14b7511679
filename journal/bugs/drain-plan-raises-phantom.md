# A gated step was reported on top of the rest of its plan

- **Found by** the model tester `splicer`.
- **It showed** as a firm black hole while pings worked. A plan drained a port, shut it, brought it up and moved the routes back, and all four steps were gated before the first was installed.
- **Cause.** The port's steps ended where the router stood, so the first was reported when it came. The cut already had the last route, which the router didn't.
- **Fix.** While a later gated change for the same packets is awaited, such a step only puts them in doubt. It is reported once that change is installed or given up (`Awaited::spare`).
- **Test.** `a_step_is_not_reported_on_top_of_later_ones_for_its_packets`.
- **Cost.** A port that fails by itself just then [may be reported late](link-failure-waits-for-gated-changes.md).
- **Left.** The agent at the link's far end knows nothing of the plan, and reports its port down on the same cut. `trace` then says `no_live_port` while pings work. `known_issue_the_far_end_of_a_link…` in `cli/agent/controllers.rs` shows it.
