# One of two loads at once never ended

- **Found by** a model tester (`routers`: `two-loads-one-hangs`).
- **It showed** as a `load` that waited for ever.
- **Cause.** The leader said nothing of a chunk if the base had become another load's.
- **Fix.** Waiting for a chunk to be durable fails once its load is replaced.
- **Tests.** `cli/loads.rs`. It is a race, so the test doesn't fail on every run of the old code.
- **Cost.** None.
