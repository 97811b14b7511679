# A switch that had lost power was vouched for

**Found by** the model tester `connect1`.

**How it showed.** After 12 s of silence nothing was blind, and `enforce` moved traffic to it.

**Cause.** Only TCP's keepalive noticed, after 20 s.

**Fix.** The proxy asks for its capabilities each second, and stops vouching when the answer is a second late.

**Tests.** `a_switch_that_falls_silent_with_its_connection_open_is_blind` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** A call a second for each switch. About 2 s remain.
