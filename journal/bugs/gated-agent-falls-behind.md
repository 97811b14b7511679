# Beside a gating controller, the agent falls behind a burst of routes (open)

- **Found by** the model tester `cooper`.
- **It showed** as an outage that was reported 57 s late, after 10,000 routes in 10 s on a router with one gated filter.
- **Cause.** Once it knows of a controller, the agent reads the record before each report, and sends one at a time. A restart used to end that, until 2826d6dc.
- **Why 2826d6dc stays.** [The old bug](idle-permit-lost-after-restart.md) left a wrong cut for good, and an agent that wasn't restarted lagged anyway.
- **No fix was tried.** With several reports under way, one could overtake a refusal.
- **Test.** `known_issue_it_still_has_several_reports_of_routes_under_way`.
