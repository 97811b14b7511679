# Beside a blind switch, undelivered packets can get a new black hole (open)

- **Found by** the model tester `referee`.
- **It shows** as two changes that pass, and are `unsafe` on the true tables. One moves the loss of a blind switch's packets to the next switch.
  The other moves a route, behind an `out` deny, to a link whose blind end has gone down. The packets arrive neither before nor after.
- **Cause.** The gate compares whether such packets are lost, and not where. It allows only for ports that have come up.
- **No fix was built.** To count the first would hold up most moves of a default route while any switch is blind. To count the second would undo `but_not_if_the_known_switch_sends_it_nothing`, unless the walks had two rules.
- **Tests.** `known_issue_a_blind_switchs_lost_packets_are_not_lost_elsewhere` and `known_issue_a_blind_switchs_port_may_have_gone_down_behind_an_acl`.
- **Cost.** None, since nothing has changed.
