# Any change of the firewall ended a change that was clear

**Found by** the model tester `agent`.

**How it showed.** An address was banned between a sender's `clear` and its install. A route that loops with the sender's change was then `safe` and `clear`.

**Cause.** An agent's `installed` ended a change whether the agent had seen it or had replaced it.

**Fix.** A change that is overwritten after it was clear is ended only by its sender or, once its time is over, by the agent. Its confirmation sets back those that were judged without it.

On a switch with no agent, a change that lands after a report, a resync or another's undo has replaced it is still missing from the record until somebody reports it. That is open, with a test that is expected to fail.

**Tests.** `crates/cluster/tests/fleet/pending.rs` and `installs/evidence.rs` beside it.

**Cost.** A sender that waits for filters and leaves the confirmation to the agent holds up others for 30 s.
