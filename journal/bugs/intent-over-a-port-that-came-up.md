# The gate passed a broken intent whose traffic came to a blind switch by a port that was last down

- **Found by** the model tester `referee`.
- **It showed** as a recorded change that broke `not_reach` on the true tables.
- **Cause.** Only the walk downstream of a change [allowed for such ports](blind-port-came-up.md).
- **Fix.** The walks from an intent's entries and from other blind switches use the same function, `meetings`.
- **Test.** `an_intent_may_come_to_it_by_a_port_that_it_last_said_was_down`. None has two blind switches.
- **Cost.** Such changes are `unknown` until the switch is known.
