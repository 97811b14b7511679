# Unrelated untimed reports made an agent's reports `unchecked`

**Found by** the model tester `fixes10` (3). [The fix of the early date](untimed-change-overtakes-report.md) had made it.

**How it showed.** An agent reported routes while a controller deployed others there, and a third switch sent 200 untimed reports a second. For every four deploys, about one report was `unchecked`.

**Cause.** No step is dated before an earlier untimed one, so gated steps went at the present too. A report that lost its `seq` to one then counted from a few milliseconds after its own time, which is a gap.

**Fix.** While the gate is in use, the reviewer keeps the last steps' destinations. Once all sources have passed that time, such a report gets no line if no other step around it touches its packets, since its date then alters no order.

**Not chosen.** The gate can't wait for the agent to reach the present, and untimed reports mustn't wait for it. A gated step that is dated before an untimed one would let rewinds judge states that no cut had.

**Left.** The line stays wherever that can't be shown: for other operations than routes, beside a stale switch, after a failover, for a report that is 100 ms late, and at the first gated change in a minute.
On busy cores the tester's script gave 4, 3 and 1 such lines, where it had given 29.

**Test.** `that_leaves_it_unchecked_only_if_another_change_then_touches_its_packets` in `fleet/pending.rs`. Only the script was seen to fail.

**Cost.** For a minute after a gated change, the leader copies each step's footprint, and keeps up to 16,384.
