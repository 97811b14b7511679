# One of two loads at once never ended

- **Found by** a model tester (`routers`: `two-loads-one-hangs`).
- **It showed** as a `load` that waited for ever.
- **Cause.** The leader said nothing of a chunk if the base had become another load's.
- **Fix.** Waiting for a chunk to be durable fails once its load is replaced.
- **Tests.** `cli/loads.rs`, which makes the race twenty times.
- **Cost.** None.
