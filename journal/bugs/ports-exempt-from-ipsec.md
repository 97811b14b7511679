# `disable_policy` and `disable_xfrm` weren't read

**Found by** an earlier review, which left it as a stated limit.

**How it showed.** By reading: a packet that a policy blocks was denied in the model, though its port was exempt.

**Cause.** No dump had the settings.

**Fix.** `sysctl4.txt` and `sysctl6.txt` have them. A policy is in doubt for the packets of such a port.

**Test.** `a_port_may_be_exempt_from_ipsec` in `crates/feeds/tests/feeds/settings.rs`.

**Cost.** Two more dumps to collect.
