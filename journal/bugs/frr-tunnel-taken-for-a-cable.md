# A tunnel in FRR's dump was taken for a cable

**Found by** the model tester `imports`.

**How it showed.** Two `tun` devices on one subnet were linked, and `trace` was sure of a delivery that failed.

**Cause.** The kind came only from FRR's `Interface Type`, which is `Other` for most tunnels.

**Fix.** Where a dump gives no kind, the link layer decides: FRR's `Type:`, or `ip`'s `link/` and `link_type`. PPP stays a port.

**Tests.** `crates/feeds/tests/feeds/frr.rs`.

**Cost.** A modem with no link layer is in doubt too, unless it is dumped with `ip -d`.
