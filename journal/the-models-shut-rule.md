# A ruling on the model's shut rule

A model developer who hadn't written it read `crates/faults/tests/tracking/paging/model.rs` at 892fd6db, before changing anything there.

**It was not as strict as the manual.** That says that routes which go while a link is down on purpose "are silent until it is back". The model kept them silent:

- until every link that the step had shut at that switch was back, and those of every other dead port of the header;
- for good, if the step had shut an edge port of that switch too. Its histories never do that, so this branch never ran.

As it demands equality, it would have rejected a product that paged when the manual says. It demanded no page that the manual forbids, except after an expected move to a second shut link.

**It was not independent.** It shares no code, and takes paths from the from-scratch checker. But its rule was the product's `shut_by`, clause for clause, and was changed twice along with that.
So it shows that sweeps, shards and failovers don't alter the rule's outcome, and not that the rule is right. `judge.rs` is independent, but shuts no link.

## Since then

The model has the product's new rule, by the same developer, so it is no more independent than it was. It reads a route's ports from its own tables, where the product asks the checker. It demands every page that it did, except after that expected move, and more. Its seeds and bounds are the same.

What holds the rule to the manual is the scenes in `expects.rs` and `firewalls.rs`, and the testers' scripts.
