# Messages from before a netlink overflow were applied to the tables after it

- **Found by** a model tester (`feeds`: `overflow-phantom`, `overflow-leaves-stale-route`).
- **It showed** as a firm false black hole, or as a deleted route that stayed in the model.
- **Cause.** The kernel gives `ENOBUFS` ahead of the older messages that still wait, and goes on dropping new ones until those are read. The agent closed its gap at once, and then applied them.
- **Fix.** The backlog is thrown away. The gap begins at the last time that was reported, and ends only with a whole reading.
- **Tests.** `agent::readings::messages_from_before_an_overflow_are_not_applied_to_the_tables_after_it`.
- **Cost.** None.
