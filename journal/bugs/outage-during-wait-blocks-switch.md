# An outage during the wait for `clear` blocked a switch

**Found by** the model tester `proxy`.

**How it showed.** No write of that switch was answered until the cluster was back, even with `unknown = "forward"`.

**Cause.** The wait had no bound, and held the switch's turn.

**Fix.** A sound wait can be long, so it has no deadline of its own. Each second the proxy asks the cluster a question, and gives up when that takes over `deadline_ms`.

**Tests.** The first of `hangs.rs`, under `crates/hopcheck/tests/cli/proxy`.

**Cost.** One question a second for each long wait.
