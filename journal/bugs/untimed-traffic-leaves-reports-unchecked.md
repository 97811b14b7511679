# Unrelated untimed reports made an agent's reports `unchecked` (open)

**Found by** the model tester `fixes10` (3). [The fix of the early date](untimed-change-overtakes-report.md) had made it.

**How it showed.** An agent reported routes while a controller deployed others there, and a third switch sent 200 untimed reports a second. For every four deploys, about one report was `unchecked`.

**Cause.** No step is dated before an earlier untimed one, so gated steps went at the present too. A report that lost its `seq` to one then counted from a few milliseconds after its own time, which is a gap.

**What we tried.** 4f3f003a gave such a report no line if no other step around it touched its packets. That left 1 to 4 lines of 29.
But the model tester `record13` showed that it [hides real loops](../finds/record13/FINDS.md): with another switch's pending install, and with a switch that joins later. So we undid it.
The tester suggests giving the check of overtaken installs the report's own time, which would mend only the first.

**Not chosen.** The gate can't wait for the agent to reach the present, and untimed reports mustn't wait for it. A gated step that is dated before an untimed one would let rewinds judge states that no cut had.

We kept the fix of the early date. The phantoms and misses that it ends are worse than needless lines.

**Test.** `journal/finds/fixes10/untimed-traffic-makes-agents-reports-unchecked.py`, which is expected to fail.
