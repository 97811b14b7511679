# A file of steps with a deadline got no further when it was sent again

**Found by** the model tester `clients3` (find 8), in a fix of this round.

**How it showed.** 1,000 gated steps with a deadline of 200 ms stayed at about 55 through 30 tries.

**Cause.** The file had one deadline, and each try spent it on looking up the recorded steps.

**Fix.** Each step has the whole deadline from its turn, as in 0.7.0. After one that is still undecided then, the rest get `deadline` at once. A step of reports now follows its forerunner's acknowledgement, so a slow verdict stops none.

The first fix left the command and Python to cut the call off after one deadline (the model tester `time5`). They now wait for as long as the gateway works.

**Test.** `each_step_of_a_file_has_the_whole_deadline` in `tests/cli/step_files.rs`. At first it needed 2,000 steps in a row to take under 500 ms each, and failed in CI at a load of 800. It now demands that a step passes which began after a whole deadline had gone by, and that the file's start can be sent again. It fails with one deadline for the file.

**Cost.** A file that makes progress takes longer than its deadline.
