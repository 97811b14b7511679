# An administrator's call had two outcomes

Found by the model tester `tally`. 09f60b3 has all three.

| it showed as | test (`late_copies` in the command's tests) |
|---|---|
| A rejected set of intents replaced an acknowledged one, when a paused gateway delivered its copy after the missing switch was added (refused-intents-set-later) | `rejected_intents_do_not_replace_later_ones_and_recorded_ones_are_not_rejected` |
| A set that was in force was rejected on a retry, after an edit had removed a switch that it names (recorded-intents-retry-rejected) | The same |
| A rejected waiver came into force, and the gate passed what it covers (refused-waiver-granted-later) | `a_rejected_waiver_stays_rejected_and_a_granted_one_granted` |
| By the code, the same for an `undo` of an unknown switch, a verifier's retirement and a revocation | `an_undo_that_was_rejected_for_its_switch_stays_rejected` |

**Cause.** Each call had its own way of knowing a copy. Most checked the request against the present state first, and didn't log a rejection.

**Fix.** `Leader::obey_once` serves them all: it looks the attempt up, runs the checks and the call, and logs the outcome in one entry with the effect. A word on switches used to take
several entries, of which a failover could keep some (`a_failover_keeps_an_order_with_its_attempt_or_neither`). A copy of a set of intents waits while the gate has its original
(`a_copy_of_intents_is_not_rejected_while_the_gate_has_its_original`). Edits stay with the gate, which already kept this rule.

A waiver's withdrawal has no attempt. An id is granted once and its end can't be taken back, so a late copy alters nothing, unless a caller withdraws an id before it is granted.

**Cost.** A rejection takes an entry of the log. A call that is corrected after a rejection needs a new `attempt`, as an edit does. `gate.orders` holds reasons, and a retirement's request has an attempt.
