# Loose `rp_filter` is strict on a port with no address

**Found by** the model tester `feeds`.

**How it showed.** With BGP unnumbered and systemd's default, asymmetric traffic was dropped, and `delivered` in the model.

**Cause.** The kernel's `__fib_validate_source` fails such a port before it reads the mode.

**Fix.** The mode is strict there.

**Test.** `a_loose_check_of_sources_is_strict_on_a_port_with_no_address` in `crates/feeds/tests/feeds/settings.rs`.

**Cost.** None.
