# Two stalled uploads blocked all large reports

**Found by** the model tester `clients`.

**How it showed.** A gateway turned every request of a few MB away for as long as they stayed connected, and `submit` never tried the other gateway.

**Cause.** Nothing ended a stalled body, and after a passing failure the clients chose the same gateway again.

**Fix.** An upload that brings under 64 KiB in 5 s, while others are turned away, is turned away itself. The clients try the next gateway after any passing failure.

**Tests.** `crates/gateway/src/inflow/tests.rs` and `crates/client/src/gateways/tests.rs`.

**Cost.** None.
