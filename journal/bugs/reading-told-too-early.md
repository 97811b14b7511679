# The agent reported states that the router never had

- **Found by** a model tester (`feeds`: `make-before-break`, `backup-route-phantom`).
- **It showed** as a false black hole, when a link was shut just after its traffic had moved, or a daemon added a route just after a link was shut.
- **Cause.** All that a reading showed was told at the first event that called for it, whatever else had changed since. A prefix with later messages started from its old routes, even those that the kernel had flushed.
- **Fix.** A reading counts only if nothing but routes changed during it. It is told at its cause's time only if it has one cause, and an old route is kept only if the dump or a later message has it (`observer/splice.rs`). Otherwise an unmodelled rule covers the time, and the difference follows as one firm change.
- **Tests.** `agent::readings`, above all `every_firm_state_that_is_reported_is_one_that_the_router_had`.
- **Cost.** One `unknown` verdict where several things change within a reading. A router whose settings change during every reading stays `unknown` until that ends.
