# A replaced load emptied a later, confirmed base

- **Found by** model testers (`upkeep`: `resumed-load-drops-base`; `routers`: `late-load-wipes-base`).
- **It showed** as a cluster with no base, after a slow load was taken up again or its bytes came late.
- **Cause.** Any id but the current one began a load afresh, whatever its first chunk.
- **Fix.** Only chunk 0 begins a load, and only under an id that has never begun one. The last 4,096 replaced ids are logged in one entry with the emptying.
- **Tests.** `cli/loads.rs`.
- **Cost.** A new kind of entry (`Together`), and the value `base.spent`. A failed load can't be run again under its id.
- **Left.** A load that was abandoned before the leader heard of it is a new one when its bytes arrive.
