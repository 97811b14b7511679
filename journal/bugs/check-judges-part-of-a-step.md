# `check` judged a part of a step

**Found by** the model tester `connect4` (find 4).

**How it showed.** If one line of a step had a gap or a used `seq`, the rest was judged alone, and could be `safe`. The new test showed that a held line which the step released could split it too.

**Cause.** The lines went to the sequencer one by one.

**Fix.** A step of several lines takes one position at once, as on a cluster. Otherwise it repeats one earlier step, or all its lines are refused.

**Test.** `a_check_takes_a_step_whole_whatever_its_seqs` in `cli/step_files.rs`.

**Cost.** A step's lines no longer take a position each, so later positions are lower. They are now those of a cluster.
