# Policy routes took memory by their number times all denies

**Found by** the model tester `engine`, by reading.

**How it showed.** Beside 5,000 denies, each new filter towards an edge port cost 3 MiB.

**Cause.** Each pair of a flow's end and a deny that overlaps it had a mark. The limit on those was applied only when the deny was written.

**Fix.** There are at most 100,000 such marks, and two more for each flow. A flow that would need more gets one mark on its own match.

**Not taken.** Marking the deny whole, as at a load. A deny by source covers every destination, so each later change would meet thousands of marks.

**Tests.** In `crates/compare/tests/bulk.rs`: `policy_routes_are_not_marked_once_for_each_deny`.

**Cost.** The headers of such a flow are searched with nothing taken for granted.
