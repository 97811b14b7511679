# A port with IPv6 turned off still took IPv6

**Found by** a public report.

**How it showed.** `trace` said `delivered` for packets that the kernel dropped.

**Cause.** No dump had `disable_ipv6`.

**Fix.** `sysctl6.txt` has it, and such packets are denied. Without that dump, they are unmodelled on an Ethernet port that has no IPv6 address where other ports have.

**Tried.** Denying by the missing address alone was rejected: a port that has just come up has none for a moment.

**Test.** `a_port_may_have_ipv6_turned_off` in `crates/feeds/tests/feeds/settings.rs`, and `ipv6_is_denied_on_a_port_that_has_it_turned_off` in `crates/hopcheck/tests/cli/agent/ports.rs`.

**Cost.** One more dump to collect.
