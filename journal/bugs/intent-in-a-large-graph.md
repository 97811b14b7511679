# No intent was checked once a step was too complex

- **Found by** the model that mended [fault-in-a-large-graph](fault-in-a-large-graph.md), by reading.
- **It showed** as a broken intent that was in no verdict, audit or page, two hops from its entry. Rewrites elsewhere made its header's graph too large.
- **Cause.** The search for intents was left out of a step that was too complex in any class, and an audit gave such a class up.
- **Fix.** Both go on with a sample of one header's paths (`Case::sampled` in `engine/src/intents`). The verdict suspects the intent, and the audit lists it, which pages.
- **Tests.** `so_is_a_broken_intent` and `and_it_pages` in `cli/too_complex.rs`, and `nor_a_broken_intent` in `compare/tests/large_graphs.rs`.
- **Cost.** Up to 64 more small graphs on each side of such a step, within its budget.
- **Left.** A sample can't show that no path arrives, so `agree` isn't checked, and `reach` is never said to cut off.
