# The router's own change to a gated prefix was never reported

- **Found by** a model tester (`feeds`: `gated-key-hides-real-change`).
- **It showed** as a null route of 15 s with no verdict and no fault.
- **Cause.** The report was refused, as the gated change had its `seq`. The agent then waited for the gated route to show up, and left that key out of what it sent.
- **Fix.** The keys of refused and merged reports are never awaited (`awaited.rs`).
- **Tests.** `agent::controllers::what_the_router_does_to_a_gated_prefix_is_reported_at_once`.
- **Cost.** None.
