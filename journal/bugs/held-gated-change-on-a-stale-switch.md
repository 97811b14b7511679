# A gated change that was held passed on top of a stale switch

- **Found by** a model tester (`gate`: `held-gated-stale`).
- **It showed** as `safe` for a change through a switch that had been blind for 17 s.
- **Cause.** The moment of asking was fixed on arrival, however long the hold.
- **Fix.** It is renewed when a hold ends (`Queue::renew`). Behind a gated change it becomes that change's moment, or each line of a switch would wait anew for one lagging switch.
- **Tests.** `gate_changes::a_switch_that_goes_stale_while_a_change_is_held_stands_in_its_way`, in `cluster`. `lines_behind_one_that_waits_for_a_lagging_switch_do_not_each_wait_anew` guards the other side.
- **Cost.** A released change may wait for a stall.
