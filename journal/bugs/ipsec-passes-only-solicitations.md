# An IPsec policy that passed only solicitations was taken to pass their answers

**Found by** the model tester `splicer`.

**How it showed.** With ICMPv6 type 135 passed and all else blocked, IPv6 was lost and `delivered`.

**Cause.** A policy that named either type counted for both.

**Fix.** Questions and answers are each held against the policies for their own type.

**Test.** Two rows of `an_ipv6_next_hop_needs_neighbour_discovery_at_both_ends`, in `crates/feeds/tests/feeds/gateways.rs`. Its row for a healthy policy had passed type 135 alone, and now passes both.

**Cost.** None.
