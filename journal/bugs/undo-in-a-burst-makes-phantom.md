# An undo took a `seq` from a busy agent

**Found by** the model tester `agent`.

**How it showed.** The report that lost its `seq` was refused, and those behind it got firm alarms for black holes that never existed.

**Cause.** An undo waited only for a report that had already arrived.

**Fix.** It waits until the agent is quiet, as the gate does, and is refused after 10 s. If a report is refused amid others all the same, the agent marks the time from it until the resync as unchecked.

**Tests.** `crates/cluster/tests/fleet/pending.rs` and `crates/agent/src/reporter/tests/turns.rs`.

**Not chosen.** Refusing after one second would fail scripts that don't retry an undo.

**Cost.** An undo waits for a pause of the router's, or for 5 s of silence from an agent that has died amid a burst.
