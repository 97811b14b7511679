# An unused port made a spine a source of traffic

**Found by** the model tester `imports`.

**How it showed.** Shutting a leaf's uplink lost no packet, and was `unsafe` for traffic from the spine.

**Cause.** Any unlinked port counted as facing hosts.

**Fix.** A port counts only if some folder gives it a carrier, an address, a route, a tunnel or an outside neighbour. A transit switch's other ports are left out of the network.
A deny on them was rejected: it would hide their traffic once they were put to use, whereas a route by a port that the network lacks is in doubt.

**Tests.** `crates/feeds/tests/feeds/cabling/healthy.rs`.

**Cost.** Putting such a port to use takes an edit, or a new import.
