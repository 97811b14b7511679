# A file of steps with a deadline got no further when it was sent again

**Found by** the model tester `clients3` (find 8), in a fix of this round.

**How it showed.** 1,000 gated steps with a deadline of 200 ms stayed at about 55 through 30 tries.

**Cause.** The file had one deadline, and each try spent it on looking up the recorded steps.

**Fix.** Each step has the whole deadline from its turn, as in 0.7.0. After one that is still undecided then, the rest get `deadline` at once. A step of reports now follows its forerunner's acknowledgement, so a slow verdict stops none.

The first fix left the command and Python to cut the call off after one deadline (the model tester `time5`). They now wait for as long as the gateway works.

**Test.** `gateway/src/steps/tests.rs`, on a paused clock: 2,000 steps that each take just under the deadline all pass, and one that takes just over it ends the file at once. A first test on real processes needed 2,000 steps in a row to take under 500 ms each, and failed on busy machines. `tests/cli/step_files.rs` still shows over HTTP that a step passes which began after a whole deadline.

**Cost.** A file that makes progress takes longer than its deadline.
