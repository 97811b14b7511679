# Unread output stopped the proxy

**Found by** the model tester `connect1`.

**How it showed.** Once its pipe was full, no new controller could connect, and its switches went blind.

**Cause.** One task printed verdicts, accepted connections and reported progress.

**Fix.** The proxy runs on another thread than the printing. **Left:** a full standard error still blocks whichever task logs.

**Tests.** `output_that_nobody_reads_holds_up_nothing` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** None.
