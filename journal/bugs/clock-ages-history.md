# A leader's clock that was ahead aged the history at once

**Found by** a model's reading of the code (row 1.6 of the known bugs).

**How it showed.** After a failover to a node whose clock was a day ahead, all but the last `changes` of the history was dropped, whatever `hours` said.

**Cause.** Age was the sum of the times between batches. A leader reads its clock once and counts on from there, so those are true within a term. Between two terms they are the difference of two clocks.

**Fix.** The log tells the ledger where a term begins, and the time across that isn't counted. Nor is it across a restore from a snapshot, which doesn't say. So age is never more than the time that passed.

**Rejected on paper.** Counting a gap up to some bound ages the history by that much at each change between two leaders whose clocks differ.

**Tests.** `a_leader_whose_clock_is_a_day_ahead_ages_nothing`. The simulation's machine checks that it is told of each term.

**Cost.** History is kept longer, by the quiet time around each failover and restart. No stored format changes.
