# After a restore, Python confirmed or undid another's change

**Found by** the model tester `clients3`.

**How it showed.** `confirm` of an inverse from before the restore cleared a change into a loop. And a change that was deployed after it couldn't be undone.

**Cause.** The client noted the log of a change from `submit`, but not of one from `deploy` or `undo`.

**Fix.** It notes those too. The inverse of a change that another client gated is still tied to no log.

**Test.** `test_a_deployed_change_and_an_inverse_belong_to_the_log_that_gave_them`, in `python/tests/test_installs.py`.

**Cost.** None.
