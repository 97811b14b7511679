# The gate passed an inconsistency with an ACL that it knew of

- **Found by** a model tester (`splicer`: `blind-switch-sends-into-a-known-acl`), with a fuzzer.
- **It showed** as a recorded new route, while a blind switch's other link led to its own `out` ACL, or to a second blind switch's. A new `deny` also passed that took the only delivering link, while another lost the packets.
- **Cause.** The other paths of a blind switch's packets were only its links to known switches, and its last known routes.
- **Fix.** One function finds what any path from any blind switch may deliver or deny: by every link, through its `out` filters, and into other blind switches. Losing a delivery is held against the faults of all its links.
- **Tests.** `a_known_acl_counts_although_no_known_route_of_a_blind_switch_leads_to_it`, and `a_blind_switch_could_have_begun_to_deliver_what_a_change_denies`.
- **Cost.** An ACL beside one blind switch holds up new routes for the same headers beside any other.
- **A fourth shape,** which the fuzzer found in the fix: the second blind switch's `out` ACL covers all its links. It counted only beside a blind neighbour. Now it does for every header that known routes bring there from another blind switch's links
  (`a_second_blind_switchs_acl_counts_although…`). That costs one more pass over the graph for each blind switch with such an ACL.
