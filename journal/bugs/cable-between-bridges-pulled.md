# A pulled cable between two bridges went unseen

**Found by** the model tester `splicer`.

**How it showed.** Two routers peered over bridges with further members. The cable was pulled, the gateway was `FAILED`, and `trace` said `delivered`.

**Cause.** A failed entry was ignored on a linked port, whose own state says more. A bridge's doesn't, since another member keeps it up.

**Fix.** It counts on a bridge with a member that is down.

**Test.** `a_failed_entry_counts_on_a_bridge_with_a_member_that_is_down` in `crates/feeds/tests/feeds/gateways.rs`.

**Cost.** `unknown` from an old failed entry beside an idle member, until a packet asks again.

**Left.** Until the kernel has asked for the gateway, nothing shows which member it was on. That is [bridging within a VLAN](what-no-dump-shows.md) (`known_issue_a_pulled_cable_between_bridges…`).
