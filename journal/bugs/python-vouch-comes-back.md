# A vouch from Python came back after its withdrawal

- **Found by** a model tester (`caller`: `python-vouch-comes-back`).
- **It showed** as a loop that the gate recorded. A slow gateway had delivered the first copy of a `vouch` after the `unvouch`.
- **Cause.** `vouch`, `unvouch`, `retire` and `agentless` sent no `attempt`, so the cluster took a copy for a new call.
- **Fix.** They send one. The client's other writes had one, or need none: a waiver's withdrawal names an id that is never used again. The console only reads.
  The manual's advice for clients named only gated changes, and now names every call that takes an `attempt`.
- **Test.** `test_a_late_copy_of_a_word_on_a_switch_does_not_override_a_later_one`.
- **Cost.** None.
