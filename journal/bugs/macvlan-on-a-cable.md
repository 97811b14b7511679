# A cable led to a macvlan's parent

**Found by** the model tester `routers`.

**How it showed.** `iifname m0 drop`, and `m0` being down, were missed.

**Cause.** Cables linked only ports and their VLANs.

**Fix.** A port with an addressed macvlan or ipvlan is placed by addresses.

**Test.** `a_cable_leads_to_the_macvlan_that_has_the_address` in `crates/feeds/tests/feeds/ports.rs`.

**Cost.** None.
