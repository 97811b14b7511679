# A LAN with two routers was taken for a link

**Found by** the model tester `feeds`.

**How it showed.** Its hosts were `delivered` past a firewall rule and a pulled cable, and the audit was clean with the LAN null-routed.

**Cause.** Any subnet that two interfaces shared was a link. A link's spare addresses are `deliver`, which meets no `out` filter and no port state.

**Fix.** A subnet with room for hosts is a link only with a cable or a next hop across it, or if both ends are down. On any link, `in` filters apply the port's `out` rules to the spare addresses, and a port that is down loses them.

**Test.** `a_lan_with_two_routers_is_no_link`, `hosts_on_a_link_are_behind_its_filters_and_its_port` in `crates/feeds/tests/feeds/ports.rs`.

**Cost.** An idle /24 link needs `cabling.json` or LLDP. A LAN that was imported as a link must be imported again.

A LAN across which its two routers route to each other is [a bug of its own](routed-lan-taken-for-a-link.md).
