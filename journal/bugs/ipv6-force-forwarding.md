# `force_forwarding` was ignored

**Found by** the model tester `wires`.

**How it showed.** With IPv6 forwarding off for all and forced on the ports, pings crossed and `trace` said `discard`.

**Cause.** The setting, new in Linux 6.17, wasn't read.

**Fix.** `import` and the agent read it for each port.

**Test.** `a_port_may_be_forced_to_forward_ipv6` in `crates/feeds/tests/feeds/settings.rs`.

**Cost.** None.
