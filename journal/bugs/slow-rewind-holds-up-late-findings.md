# One slow rewind held up every late finding

**Found by** the model testers `record1` and `time3`.

**How it showed.** A tunnel into itself, among eight close changes, delayed an unrelated late finding by 65 s, even with the budget for work.

**Cause.** Each of its cuts took 2 to 6 million units of work. The budget forgave 10 million for each, even on a small network, which gets 32 times as many cuts.

**Fix.** It forgives 1,000 for each switch, and at least 1.5 million. The delay is now 3 s in a development build, which is still more than the second that is due.

**Tried and failed.** Forgiving half a million or less left a step of `edits::nor_among_many` unchecked, since crowds with intents have cuts nearly as dear. That test now uses about three quarters of the budget. Letting a second rewind overtake a slow one passed in the model, but not in the tester's script on four cores.

**Test.** `cuts_that_are_dear_for_a_small_network_use_up_the_work` in `crates/rewind/src/budget.rs`.

**Cost.** Dear crowds on networks of under 10,000 switches are `unchecked` sooner.
