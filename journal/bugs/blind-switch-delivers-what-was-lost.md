# The gate passed a new denial of packets that a blind switch had begun to deliver (partly open)

- **Found by** the model that mended [blind-switch-sends-into-a-dead-end](blind-switch-sends-into-a-dead-end.md), by reading.
- **It showed** as a recorded inconsistency. A null route became `deny`, while the neighbour's refused report sent that prefix both there and out of an edge port.
- **Cause.** A new denial was harm only if the known tables delivered those packets, before or after.
- **Fix.** If the step alters a filter or writes a `deny` route, all that it newly denies of a blind switch's packets is harm (`engine/src/blind_senders.rs`).
- **Tests.** `a_blind_switch_could_have_begun_to_deliver_what_was_lost…` and the one after it in `cli/blind_senders.rs`. An older test demanded that such an ACL pass. The cluster sees the same there as here, so that assertion now demands `unknown`.
- **Cost.** While a switch is blind, an ACL within its reach needs an `expect`, or waits, even for addresses that nothing delivers. One for delivered addresses already did.
- **Left.** A new route may lead lost packets to an ACL that was there before. To count that would hold up every new route in a network with an ACL, and harmless changes must pass.
  It is the same choice as in [blind-switch-acts-by-itself](blind-switch-acts-by-itself.md).
