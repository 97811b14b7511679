# A joined verifier never followed a restored log

**Found by** the model tester `operator`.

**How it showed.** It asked for the very file that it had, and verdicts stopped.

**Cause.** Only `hopcheck node` read the file's `log_id` again.

**Fix.** The function that runs any node does.

**Tests.** `a_joined_verifier_follows_a_restore` in `tests/cli/upkeep/copies.rs`.

**Cost.** None.
