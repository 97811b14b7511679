# A held report was never announced

- **Found by** model testers (`gate`: `held-behind-timed`; `record`: `held-but-not-told`; `clients`: `hold-never-announced`).
- **It showed** as a `submit` that never ends, and a loop that the gate passed because the switch was no blind spot.
- **Cause.** Whether a report is held was asked once, on arrival, and only of the first thing that it waits for. If that was about to be placed, the answer was no.
- **Fix.** Each switch has an *assured* `seq`, up to which all will be placed with no further input (`order/src/holds/assured.rs`). A report is held if it is past that. It never falls, so asking on arrival is enough.
- **Tests.** `unseen_holds`, in `cluster`.
- **Cost.** A little more work for each report that waits.
