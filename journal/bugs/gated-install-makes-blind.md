# Installing a gated change made its switch a blind spot

- **Found by** a model tester (`wires`: `gated-install-makes-blind`).
- **It showed** as a page, and a minute of `unknown`s, after each gated change of more than one rule.
- **Cause.** The agent reported the first rule under the controller's `seq`. That refusal needs the same operations again, or a resync, which came only at the next comparison.
- **Fix.** An agent that has seen a controller reads the record before it reports. After any refusal it asks at once whether its switch is still blind.
- **Test.** `installing_a_gated_change_of_several_rules_leaves_no_blind_spot`.
- **Cost.** One more round trip for the reports of a switch that has a controller. The first collision costs a resync, and the switch is blind until that is recorded.
