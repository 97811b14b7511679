# An unsafe update was forwarded beside a late one

**Found by** the model tester `proxy`.

**How it showed.** With `unknown = "forward"`, the proxy printed `UNSAFE` for an update, and installed it, because another in its batch got no verdict in time.

**Cause.** A failed round overwrote the fate of every open update, and dropped verdicts that had come behind the late one.

**Fix.** `Batch::stop` is the only way to stop an update, and never replaces a firm verdict or the switch's answer by the lack of a verdict. Verdicts that have come are read after a deadline too.

**Tests.** `an_unsafe_update_is_not_forwarded_with_one_that_gets_no_verdict` in `batches.rs`, under `crates/hopcheck/tests/cli/proxy`.

**Cost.** None.
