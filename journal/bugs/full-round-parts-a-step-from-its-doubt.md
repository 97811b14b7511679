# A full round could part a step's report from its doubt

- **Found by** a model developer, with a new test. The model tester `rigger` had noted that the old one only assumed that the two are placed together. It wasn't seen on a running cluster.
- **It showed** as a cut with [the step](first-gated-step-erases-second.md) but not its unmodelled rule, at which the sequencer rested. The gate may place a change then.
- **Cause.** The sequencer places 4,096 timed changes in a round, and the step could be the last.
- **Fix.** Up to three changes of one switch and time stay in one round.
- **Tests.** `reporter/gated_tests/placing.rs` gives the agent's reports to the real sequencer.
- **Left,** by reading. The leader also stops between any two changes when it has no room for untimed ones that have been released. That has no test.
- **Cost.** None is known. Nothing was measured.
