# A gated line with a reused id got an old verdict

**Found by** the model tester `connect1`.

**How it showed.** A gRPC client with no `attempt` left each `id` at 0. A line that it sent again stayed `unsafe` after a repair.

**Cause.** The gateway made up one attempt for the call, and told its lines apart by the client's ids.

**Fix.** With no `attempt` or key, it tells them apart by its own tickets.

**Tests.** `crates/gateway/src/core/tests/steps.rs`.

**Cost.** None.
