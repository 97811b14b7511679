# A write that ended in a status could land unseen

**Found by** the model tester `proxy`.

**How it showed.** A restarting gRPC server ended a write with `UNAVAILABLE`, and its handler installed it 3.5 s later. The proxy had read the switch by then, and the gate passed a real loop.

**Cause.** Only the transport's own failures, `CANCELLED` and `DEADLINE_EXCEEDED` got `late_write_ms`.

**Fix.** Every failure does, unless it is a rejection or has a status for each update. Pipelines take the same path.

**Tests.** `so_may_one_that_has_ended_in_a_status_which_says_nothing_of_its_updates` in `blind.rs`, under `crates/hopcheck/tests/cli/proxy`.

**Cost.** After each such answer the switch is blind, and `enforce` fails its writes, for `late_write_ms`.
