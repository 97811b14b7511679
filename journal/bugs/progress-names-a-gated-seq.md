# An agent's progress vouched for a report that was refused

**Found by** the model tester `agent`.

**How it showed.** A gated change took the `seq` of a lone report. A waiter was then cleared behind a change that was never installed, and another switch got a firm alarm for a loop that never existed.

**Cause.** The progress named the report's `seq`, and the leader saw that this was placed.

**Fix.** The leader passes over a busy agent's progress unless its `seq` is past all that may be another's. The agent names no report behind a lone one, and its `installed` moves only with reports that are recorded.
The phantom then still showed on busy cores: a gated change that is placed while the agent is over 50 ms behind is dated after the held-up report, which must follow it. So the gate also waits up to half a second for such an agent. A report that is held up for longer can still be misdated.

**Tests.** `crates/cluster/tests/fleet/pending.rs` and `crates/agent/src/reporter/tests/turns.rs`.

**Not chosen.** Holding the agent's progress back during every lone report would have each switch wait for the acknowledgements of all before it.

**Cost.** Other switches wait for the refused report to be sent again. A confirmation amid reports waits for their acknowledgement.
