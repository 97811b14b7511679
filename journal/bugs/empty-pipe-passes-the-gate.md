# The gate passed an empty pipe

**Found by** the model tester `connect9` ([find 7](../finds/connect9/FINDS.md)).

**How it showed.** In the manual's `agent --propose | submit --if-safe - && nft …`, a failed proposal let the rule be deleted unchecked.

**Cause.** `submit` had no line to turn down, so it exited with 0. This round had given `--propose` a common reason to fail.

**Fix.** With `--if-safe`, an empty standard input is an error. An empty file still passes. Changing only the manual would have left every copy of the recipe wrong.

**Test.** `the_gate_passes_no_pipe_that_is_empty`, which fails on 892fd6db.

**Cost.** A script that pipes in no changes on purpose must check for that.
