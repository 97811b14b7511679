# A change that was installed piece by piece hid the loop in between

**Found by** the model tester `connect1`.

**How it showed.** Three routes of one gated change were installed seconds apart. Packets looped meanwhile, and `watch` had one `safe`.

**Cause.** The agent reports no write that equals its pending value.

**Fix.** If a change has values for the same packets, and the router has had only some for 2 ms, the agent reports a gap. That admits the state, and doesn't judge it.

**Tests.** `crates/agent/src/reporter/tests/pending.rs`.

**Not chosen.** Reporting the router's values for the rest would get the loop a verdict. But the later pieces would then be plain reports, without the change's `expect`, and would page.

**Cost.** Two more reports for such an install.
