# `Load` confirmed a base that it hadn't loaded

- **Found by** a model tester (`routers`: `grpc-load-keeps-partial-base`, and a lead on `load_id`).
- **It showed** as `safe` for a loop with a malformed line of the base, and as a second base that was confirmed and ignored.
- **Cause.** Only the Rust client gave up after a malformed line. A known id was confirmed without a look at its lines.
- **Fix.** The log keeps each chunk's digest, and whether it was whole. `finish` fails after a malformed line, and a chunk that comes again must be the same.
- **Tests.** `cli/loads.rs`.
- **Cost.** Up to 3 KB more for each chunk (`base.chunks.N`). A gRPC client can't finish a base with malformed lines.
