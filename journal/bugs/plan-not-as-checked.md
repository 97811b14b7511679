# `plan` printed what it hadn't checked

- **Found by** model testers (`gate`: `plan-after-unnumbered`, `plan-swaps-same-key`, `plan-detour-through-blind`; `known`: `management-piped-plan`).
- **It showed** as a cyclic plan, two writes of one route swapped, a detour through a blind switch, and a route out of a management port.
- **Cause.** `after` was read before the lines had their `seq`s, and a missing `seq` sorted first. Only the net effect was held against blind spots. A piped base was skipped, since it can't be read twice.
- **Fix.** The input is numbered in the file's order first. The ordered changes get a dry run. The base is read once. By reading: a plan on the shards starts again if a rewrite that concerns it came meanwhile, which has no test.
- **Tests.** `cli/plan_order.rs`.
- **Cost.** One more dry run.
