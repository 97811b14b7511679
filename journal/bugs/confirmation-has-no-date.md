# A report just before an agent's confirmation gets no `unchecked` line

**Found by** reading, when [the line](overtaking-report-hides-loop.md) was added. The model tester `record6` met it in 27 of 211 such reports.

**How it shows.** A report overtakes a pending install, and the agent confirms that within 100 ms, or a second amid a burst. Or the leader changes after the confirmation, and before the report's verdict is stored.

**Cause.** A confirmation says that the install is done, and not when. The leader gives the report the benefit of the doubt. A new leader knows only the changes that are still pending.

**Fix.** None. These were worked through on paper, and none was built:

- No benefit of the doubt. A link's far end reports a gated shut at the very moment of its install, so nearly every shut would get a false line.
- The agent holds its progress at the install's time. Gateways keep only a switch's latest progress, so that time is lost under load.
- The agent dates its confirmations, and the log keeps those dates for the rewind window. That would mend both, but changes a message that 0.7.0 reads and takes a new stored value.

**Test.** The two `known_issue_…` tests of `fleet/pending.rs` are expected to fail.
