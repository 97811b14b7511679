# No doubt ends in silence

**Invariant:** every doubt about a change ends in a proof, or in a line that says there is none.

## The problem

Model testers had left three reports with no test: [a brief fault that was missed with no line](bugs/missed-after-failover.md), [a true suspicion that was withdrawn](bugs/withdrawn-before-catch-up.md),
and [a starved run that never settled](bugs/settling-never-ended.md).

`crates/truth/tests/time/endings.rs` draws traces with one or two stalls, reports in any order and resyncs, and runs each with a change of leader and without. The from-scratch checker says what was missed.
On 0.6.0, 30 of 6,000 runs failed: 2 had a miss with no line, and 28 a plain `withdrawn` that a late finding then took back.

## What was done

| change | what it mends |
|---|---|
| `Cases::close` returns `End::{Confirmed, Refuted, Unproved}`, and `Unproved` always has a line | The 2 silent misses. A suspicion whose shown kinds had all been confirmed had ended in silence, though another kind rested on a gap |
| A withdrawal waits for the unknown switches that the witness passed, or that its packet may reach from the changed switch | The 28 early withdrawals |
| A rewind with no reply after the window and 30 s is given up, and `status` has the oldest open case | A rewind that never ends had kept its lane, and every later case, open for good |

The two counts are by the test's own two messages, since the first two changes were run only together. After them, none of 12,000 runs failed.

## Options for the withdrawal

| wait for | result |
|---|---|
| The stale switches on the first witness | The plan on paper. Of nine failing traces that I read, five had the stale switch off that path: the loop lasted, or was made anew, through a switch that a close change or a late report led to. Not built |
| Every stale switch | Right, but one dead switch would turn every withdrawal into `expired`. Not built |
| Every stale switch that may lead to the change, too | In a Clos that is nearly every rack. Not built |
| The witness's path, and what lies downstream of the change for its packet | Chosen. The engine's `Flow` already answers that for any mix of some steps |

A second test keeps a switch that no packet reaches stale for good, and wants the same withdrawals as without it.

**Cost.** Runs with a plain `withdrawn` fell from 20% to 9%. Half of these traces have a resync after a stall, which leaves that switch's tables unknown for good, so a suspicion that passes it now ends as `expired`. I had guessed at a floor of 15% before I saw that.
Late findings (46%) and `unchecked` lines (10%) are as before.

**What a withdrawal still doesn't prove.** A stale switch that is only upstream may later show that the same change caused another fault of that kind, as it may for a change that was `safe`. And `Flow` doesn't follow a packet past a rewrite.

## The starved run

I didn't reproduce it. The test drops a rewind's question instead, which leaves the same record. Time in which a shard has no replica doesn't count, or a long outage of the verifiers would cost findings that 0.6.0 gave.
