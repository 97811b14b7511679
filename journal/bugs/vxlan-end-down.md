# A VXLAN device that was down still carried traffic

**Found by** the model tester `routers`.

**How it showed.** Either end was shut, or lost its source address, and `trace` said `delivered`.

**Cause.** Every VXLAN device was a tunnel, whatever its state.

**Fix.** A device that is down, or whose bridge is, discards and isn't declared, so routes to it are unmodelled. So are routes from a source address that is gone.

**Test.** `both_ends_must_be_up_and_have_their_addresses` in `crates/feeds/tests/feeds/tunnels.rs`.

**Cost.** The far end's shutting is seen by other agents at their next look at the interfaces.
