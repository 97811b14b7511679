# Four settings that the dumps show were ignored

**Found by** the model tester `feeds`.

**How it showed.** `NOARP`, an `ip rule` by altname, a `broadcast` route and a tiny `tbf` burst each stopped packets that were `delivered`.

**Cause.** Each was taken for harmless.

**Fix.** Altnames are resolved. The rest are unmodelled: `NOARP` on Ethernet, a broadcast route that isn't a subnet's first or last address, and a burst under 1,500 bytes.

**Test.** `a_port_with_no_arp_finds_no_neighbours`, `a_rule_may_call_a_port_by_another_name`, `a_broadcast_address_may_hide_a_host`, `a_bucket_may_be_too_small_for_a_packet` in `crates/feeds/tests/feeds/settings.rs`.

**Cost.** `unknown` where the answer could be wrong.
