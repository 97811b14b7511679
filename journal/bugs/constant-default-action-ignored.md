# A constant default action was ignored

**Found by** the model tester `proxy`.

**How it showed.** An allow-list with a constant default of deny was recorded as permitting everything.

**Cause.** The proxy kept only whether a table has a constant default, and took it to be the assumed one.

**Fix.** It is an entry like any default that is read. An ACL's default of deny, discard or a VRF is its last filter, and one that the proxy doesn't know is unmodelled. A constant `NoAction` is left to the mapping, since SAI's table of VRFs has one.
**Left:** a default that a controller sets on an `unmodelled` table is lost at the next reading.

**Tests.** `an_acls_constant_default_is_its_last_filter` in `entries.rs`, under `crates/hopcheck/tests/cli/proxy`.

**Cost.** None.
