# `enforce` missed a write that the same proxy had just observed

**Found by** connect6 (2 and 7), a model tester.

**How it showed.** With one switch observed and one enforced, 15 of 20 looping writes were forwarded.

**Cause.** The second session gave observed writes a time. A timed report waits for its turn, and the gate judges only what has a position.

**Fix.** An enforced write first waits until the proxy's earlier reports have their positions, or are held or refused.

**Test.** `an_enforced_write_is_judged_with_the_observed_writes_before_it` in cli's `proxy/dates.rs`, seen to fail.

**Cost.** Beside observed switches, an enforced write can wait up to `max_wait_ms` more. The gate still doesn't see other senders' reports that wait for their turn, or a gNMI change that the proxy has yet to report.
