# One slow change in a crowd stopped all late findings

**Found by** the model tester `record1`.

**How it showed.** Eight close changes, one of which took 2 s to judge, held an unrelated late finding up for minutes.

**Cause.** A rewind's budget counted cuts, and not their cost.

**Fix.** The engine's work on dear cuts is charged to the rewind. (Charging every cut left ordinary crowds of broad changes `unchecked`.) Once that is spent, the steps are `unchecked`.

**Tests.** `the_orders_of_a_slow_change_are_not_all_tried`, in `crates/truth/tests/time/crowds.rs`.

**Cost.** Other close changes in the same rewind and shard may be `unchecked` too. Judging in the clocks' order still takes as long as it takes.
