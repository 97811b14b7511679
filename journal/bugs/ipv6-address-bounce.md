# An IPv6 address that went and returned within a reading left no mark

**Found by** the model tester `agent`.

**How it showed.** A real loop of 20 ms was never told of.

**Cause.** Only IPv4 addresses named a setting, since IPv6 announces one twice.

**Fix.** IPv6 addresses do too, but for link-local ones, and only additions may repeat.

**Test.** `an_address_that_goes_and_returns_within_a_reading_leaves_a_gap` in `crates/hopcheck/tests/cli`.

**Cost.** None.
