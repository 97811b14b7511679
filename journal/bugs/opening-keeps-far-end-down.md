# A link's opening was judged with its far end still down

**Found by** the model tester `connect9` ([find 10](../finds/connect9/FINDS.md)).

**How it showed.** The gate called the opening of one end `safe`, and real packets looped.

**Cause.** The far end only lacked a carrier, but is recorded as down. So the opening changed no path.

**Fix.** The gate, dry runs, plans and `check` judge such a step a second time, with the far end up and the link's own subnets left out (`engine/src/by_hand.rs`). If that fails, it is `unknown` with a suspected witness, since the record can't tell whether the far end is shut. That needs no new format, so it works on stored bases and with earlier agents.

**Not taken.** Judging both ends up as they are: on a healthy link it raised a false loop for the link's subnet, which is back only in the next dump. By reasoning alone: a premise would doubt every static route over the link, and letting the far end follow in the model would take the link down again between the two agents' reports.

**Tests.** `an_opening_must_pass_with_its_far_end_up`, and `an_opening_is_judged_with_the_far_end_that_only_lacks_a_carrier` with two agents on a real kernel.

**Cost.** Both judgements run on the thread that keeps a shard's order. The opening is `unknown` if the far end has `dead` static routes, which the model lacks, or if that end is shut too and opening both would fail.

**Left.** With no agent the far end stays down in the record (`known_issue_a_far_end_with_no_agent_is_recorded_as_up_after_the_opening`). Recording a change for it would take another switch's `seq`. Nothing was tried for an opening that isn't gated (`known_issue_an_opening_that_is_not_gated_is_judged_with_its_far_end_up`), or for OpenFlow, whose ports have no premise with their dumped state.

**Open,** found in the fix by the model tester `fixes12`, with real packets. Only the opening itself is judged with the far end up. A later change, before that end has reported, is not, so an opening and then a route can pass and loop together. They passed before the fix too.
No fix was tried, for lack of time. It would judge each proposal twice while some link is half open, which with no agent is for good (`known_issue_a_change_after_an_opening_is_judged_with_the_far_end_up`).
