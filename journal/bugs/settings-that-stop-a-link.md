# Two settings that stop a link left it firm

**Found by** the model tester `connect9` ([find 14](../finds/connect9/FINDS.md)).

**How it showed.** `trace` was sure across a bridge member with `learning off flood off`, and across a port whose ARP an `ip rule` ahead of `local` diverts.

**Cause.** Neither was held against the link.

**Fix.** Both make the port unmodelled. A rule counts if it selects an ARP request for one of the port's addresses, whatever its table holds.

**Tests.** `a_bridges_member_may_be_up_and_take_nothing` and `a_rule_ahead_of_the_local_table_may_keep_arp_from_being_answered`. `the_standard_rules_count_in_the_order_that_they_have` expected a firm answer with `main` ahead of `local`. It now expects the same path, and a doubt.

**Cost.** A needless `unknown` if that table has no route for the address.

**Left,** with nothing tried: the settings that the tester saw only once, which are a `passthru` macvlan, a member's `proxy_arp`, a queue of a few bytes (`known_issue_a_queue_that_is_too_short_for_any_packet_is_in_doubt`) and a `multicast` route for a unicast address.
