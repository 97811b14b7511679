# A translated address that was withdrawn in an outage was forgotten

**Found by** the model tester `pages` (find 4).

**How it showed.** Its server came back, the address didn't, and the alert ended.

**Cause.** A translation was owed only by the step that ended its rule, and only if that was unsafe.

**Fix.** It is owed by whichever step ends its last delivery. An expected withdrawal of the translation retires it.

**Test.** `a_translated_address_that_is_withdrawn_in_its_servers_outage_stays_owed` in `crates/faults/tests/tracking/paging/deliveries.rs`.

**Cost.** See [what the engine says](../the-engine-says-what-was-delivered.md).
