# `up` never got ready after a failed load

**Found by** a model developer, once. Another found the cause by reading.

**How it showed.** After a load that failed or was cut short, `up` on the same folder never printed `ready`. A script that waits for that never runs the load again.

**Cause.** `up` waited for every verifier to catch up. While a load is unfinished there are no shards, so none does.

**Fix.** A verifier then only has to be up.

**Test.** `up_gets_ready_after_a_failed_load` in `tests/cli/up.rs`.

**Cost.** None.
