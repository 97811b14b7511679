# A late copy of a call took effect after its sender had heard otherwise

- **Found by** model testers (`gate`: `edit-late-copy`, `vouch-late-copy`; `record`: `refused-edit-recorded`, `refused-own-after-recorded`, `vouch-comes-back`).
- **It showed** as a refused edit or change that was recorded, and a withdrawn vouch that came back.
- **Cause.** Those refusals weren't remembered, and `Trust` had no attempt.
- **Fix.** They go through the gate's memory. `Trust` takes an `attempt`, whose outcome is logged. So does `Alerts`, which had the same gap.
- **Tests.** `cli/late_copies.rs`.
- **Cost.** A new field, and the values `gate.orders.N`. A refused edit needs a new `attempt` to be tried again.
- **Left.** A call with no `attempt`, as `vouch-late-copy` makes, can't be told from a new one. Refusals of malformed intents and waivers aren't remembered.
