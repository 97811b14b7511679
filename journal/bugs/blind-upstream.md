# The gate passed a black hole that a blind switch fed

- **Found by** model testers (`known`: `blind-upstream`; `gate`: `dry-run-disagrees-on-blind`).
- **It showed** as a recorded null route for a subnet that a stale switch had moved there. A dry run, for its part, doubted an expected change that the gate recorded.
- **Cause.** Only switches downstream of a change counted. Dry runs applied the rule for alarms to steps that pass.
- **Fix.** If some packets fare worse from a changed state, the engine walks the class from the far ends of the blind switches' links, and names one whose packets are harmed unexpectedly. One function says when an alarm rests on a blind switch.
- **Tests.** `cli/blind_senders.rs`.
- **Cost.** More work for each gated change while a switch is blind. Withdrawing a route that no known switch uses then needs an `expect`.
- **Followed by** [blind-sender-by-tunnel](blind-sender-by-tunnel.md), [blind-sender-intents](blind-sender-intents.md) and [plan-round-harms-blind](plan-round-harms-blind.md).
