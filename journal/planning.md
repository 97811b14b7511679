# Planning a safe order

A round must be safe in any order, and a step's safety depends only on which changes came before it, not on their order.
So the states are subsets, and a round R after the set S is valid if every change in R is safe after S plus any subset of
the rest. For 8 changes that is at most 1,024 judgements, and a breadth-first search over the subsets gives the fewest
rounds. The test compares it with an independent brute force on the from-scratch checker, for 60 random moves of two
prefixes, among them ones that need three rounds and ones that have no order.

What makes larger sets tractable is that findings are per header. Changes with disjoint prefixes can't affect each other's
verdicts, so they are planned apart and their rounds are laid side by side. The minimum over the whole is then the largest
of the parts' minima, however many parts there are.

A large part is packed greedily. To join a round by trial, a change needs every subset of the members that overlap it tried, so
at most 8 changes for one destination share a round, and one prefix on 6,000 switches would take 750 rounds.

## The envelope

The first idea was to give each changed switch the union of its old and new ports, and ask whether everything is still delivered.
That fails on any real network, where lists deny some packets and a few faults stand. What works is equality, not
health: if each change alone leaves its switch's ends as they were, and no changed switch is on a cycle of the union, then by
induction every mixture has the same ends. A new prefix isn't like that, since its switches go from losing to delivering. But
when it is their turn nothing leads to them yet, so each can affect only its own entries. `engine/src/together.rs` has both arguments.

A switch that no entry leads to can be changed freely too, unless it leads to a cycle. On `peer` at scale 0.03, a new prefix on all
switches (1,218 changes) went from 153 rounds to 22, and to 4 with that. Dropping one next hop on 1,124 switches went from 141 rounds to 2.

Where the union has a cycle, the changes whose new next hops are all lower in the old graph stay, and the rest wait a round.

The test draws changes for the comparison's random networks, and has the from-scratch checker walk each round in random orders.
It found two holes that the argument had hidden, and thousands of seeds pass since:

- Seed 295. The engine calls a change idle when it only moves the losses of a header that nobody delivers. Another change in the round
  began to deliver it, and the moved loss became a new black hole.
- Seed 4232. A switch without U-turns looks its routes up at each door, so it has several changed vertices, and I had followed one.

Filters, intents and rewrites still go by subsets. So does a default route on a large network, since the union is built class by class.

## Smaller things

A wrong guess: the first test expected a new prefix to need three rounds, from its rack outward. The planner found two,
and was right. Transit switches are no entries, so a spine may point at a rack that has no route yet, as long as nothing
sends traffic to that spine.

Greedy packing can walk into a dead end although an order exists, since safety isn't monotone. A depth-first search over
single steps then takes over, and remembers dead subsets. It says "none exists" only if it ran to the end and no step was
`unknown`.

## Reference

The details that the manual leaves out, as of 413c3f24.

### Limits on a round

A file of up to 256 lines and 1 MiB is planned on the shards, as is a plan asked for [through the API](../docs/api.md). Each of its trials sees the latest cut.
For a larger file the command fetches the tables, or if all changes are routes, only the routes that overlap them.

A round has at most 8 changes for one destination, since every order of them is tried. It can have any number of route changes if either holds:

- each leaves its switch's packets with the same ends, as in a drain;
- each is on a switch to which no other sends that traffic yet, as for a new prefix.

Those exceptions don't apply to filters, groups and ports, with intents or rewrites, or when the classes touched, times the switches, come to over 10 million.

Each trial is held against the blind switches, as a gated change is. If that leaves no plan, one is made without them, with one change of a destination in each round, and
that one order gets a dry run.
