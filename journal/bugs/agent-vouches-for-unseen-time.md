# A restarted agent vouched for time that it never saw

**Found by** the model testers `time` and `record1`.

**How it showed.** An agent came back after about a rewind window, or after a restore, and old suspicions were confirmed, true or not.

**Cause.** It dates its rule for the unseen time no further back than 95% of the window, and a timed report implies progress up to its date.

**Fix.** When a source that fell silent sets an unmodelled rule for every packet, the leader records a gap from its last report to that rule. The agent sends no progress for the time before the rule.

**Tried or weighed.** Dating the rule truly, in the agent, would make every such report `unchecked`. The leader's part alone wasn't enough: the agent's first progress report vouched for the same time.

**Tests.** `a_source_that_lost_sight_of_its_switch_did_so_when_its_reports_broke_off`, in `crates/truth/tests/time/gaps.rs`.

**Cost.** A source that was only cut off, and then lost sight of its switch for a moment, is unknown for the whole silence. Agents must be upgraded too.
