# The gate didn't allow for what a blind switch had begun to deliver or deny (half open)

- **Found by** the model that mended [blind-sender-inconsistent](blind-sender-inconsistent.md), by reading.
- **It showed** as a recorded ACL for a prefix that the blind switch had begun to deliver as well, which is an inconsistency.
- **Cause.** A new denial was harm only beside a delivery that the known tables had.
- **Fix.** It is harm whenever packets that the blind switch could send were delivered, and are now denied.
- **Test.** `a_blind_switch_could_have_begun_to_deliver_what_a_change_denies`. One assertion of an older test had demanded that this change pass, and is gone.
- **Cost.** While a switch is blind, an ACL that stops delivered traffic which it could send needs an `expect`, or waits.
- **Open: no fix is possible that lets harmless changes pass.** The switch may have begun to deny a header on one link, and to send it over another, where a change newly delivers it.
  The cluster has seen exactly what it sees when the switch has no such rule, and that holds for every new route within its reach. Those packets fare better for the change, so it passes, and the late report is `unsafe`
  (`known_issue_a_blind_switch_could_have_begun_to_deny_what_a_change_delivers`).
  Up to the gate's answer, that test sends the same lines as the last case of `so_is_differing_from_what_it_was_last_known_to_do_by_itself`, which must pass.
- **Open, for the same reason.** The model tester `bailiff` showed that a blind entry of an `agree` may have stopped delivering what a change newly delivers for the others. To allow for it would stop every new route in the intent's range
  (`known_issue_a_blind_entry_of_an_agree_could_have_stopped_delivering`).
