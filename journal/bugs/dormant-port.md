# A dormant port counted as down

**Found by** the model tester `wires`.

**How it showed.** Pings crossed it, `trace` said `no_live_port`, and the agent gave a false `unsafe`.

**Cause.** `ip` prints `NO-CARRIER` for any port that isn't running. The kernel routes by one that has a carrier.

**Fix.** A port that is dormant or testing goes by `LOWER_UP`, in dumps and in the kernel's messages.

**Test.** `a_dormant_port_forwards_if_it_has_a_carrier` in `crates/feeds/tests/feeds/settings.rs`, and `a_port_that_goes_dormant_still_forwards` in `crates/hopcheck/tests/cli/agent/ports.rs`.

**Cost.** None.
