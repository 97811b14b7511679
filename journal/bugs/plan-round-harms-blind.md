# A plan's round harmed a blind switch's packets in one of its orders

- **Found by** a model tester (`copies`: `plan-round-harms-blind`).
- **It showed** as one round with a new route and the change that points at it, on switches that only a blind one used.
- **Cause.** The planner knew nothing of blind switches, and only its printed order got a dry run.
- **Fix.** Every trial of the planner is held against them, so it finds the plan with two rounds. If it finds none, the plan has one order, which is the one that gets the dry run.
- **Test.** `a_plans_round_spares_a_blind_switchs_packets_in_every_order`, on the shards and in the command.
- **Cost.** A plan on the shards first waits for all stalled switches, as an audit does.
