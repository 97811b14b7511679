# The cost of a load, and of a change that the proof clears

This is of [the engine's successor](one-engine.md), as it stands once that is joined to the cluster again.

## The problem

A load of 45 million rules should take a minute at most on one thread. `larkspur` took 71 s and `mesh` 99 s. `cdn` took 166 s and
7.9 GiB at 15% of its size, and the full `direct_connect` didn't finish. A cleared change took 3 to 20 µs, and a change of a group
beside a second table 7 ms.

All times are CPU time, from single runs on a machine with two to three runnable threads for each core. They vary by a quarter, and a
cache miss costs about 200 ns there. Where a row has several changes, they were measured only together.

## What each change gained

| change | on | before | after |
|---|---|---|---|
| Number a load's prefixes 64 at a time, so that their misses overlap. Share ports' names between switches | `larkspur`, `Tables::load` | 17 s | 10 to 12 s |
| Sort each switch's routes, and lay them out in blocks of layers that fit the cache | `larkspur`, `finish_load` | 6.8 s | 4.0 s |
| The search for longest paths says which states only relay downhill, and those get no check. Scratch space is used again, and a check finds its parts once | `mesh` at 15%, the proof | 7.9 s | 2.9 s |
| The same | `larkspur` at 15%, the proof | 6.8 s | 5.8 s |
| A member is plain if a sibling with its action was. Fetch 32 members' actions at once, and put a switch's hot fields first | `larkspur`, the proof | 36 s | 24 s |
| The same | `mesh`, the proof | 34 s | 31 s |
| Hold a class's exits against one exit of each outer layer. Compare two exits in a whole VRF only once asking by prefix has cost as much | `cdn` at 15%, the proof | 165 s, 7.9 GiB | 9 s, 0.4 GiB |
| Search a long ACL by bit slices of its signatures | `acl-tiers`, the proof, with the rows above | 23 s | 14 s |
| Only the nearest outer member's ends keep a member from being plain. A group's change rechecks no ends that it can't have moved. Steers lie half a level lower, and carry their list, action and priority | `direct_connect`, medium, a group's change | 6,700 µs | 27 µs |
| Halve 32 layers in turn to find a switch in each | `direct_connect`, full, a group's change | 200 µs | 116 µs |
| Look at quiet marks only where a filter may deliver. Find layers, and the marks around a prefix, by hash | `larkspur` at 15%, median for a route | 12 to 15 µs | 8 to 10 µs |

Whole loads now take 39 s on `larkspur`, 42 s on `mesh`, 33 s on `cdn`, 23 s on `acl-tiers` and 10 s on `direct_connect`.

The two largest gains came from the same wrong guess: that a layer has few ends. A null route for 10.0.0.0/7 makes every switch an end of
that layer, so no longer route beside a steer counted as plain, and each class looked through all the switches. An anycast service has
hundreds of exits, and each host inside it was held against them all. The outer layer's own marks already cover those pairs: of any two
exits that differ, at least one is marked, which is all that the core asks of sites.

## What failed

- **Fetching for a backlog.** An `Engine::foresee` read what the next 16 steps would need, in seven loops that each took one miss for all
  of them. With its own time counted, the median on `peer` fell from 3.25 to 2.83 µs, and on `larkspur` it rose from 12.3 to 12.9. Safe
  Rust has no prefetch, so each loop waits at its end, and the look-ups are done twice. It was taken out.
- **Overlapping one change's misses,** by reading the switch's lines and the old action early, and finding the layer by hash. On `peer` that
  was within the noise: 2.9 to 3.8 µs before, and 2.8 to 3.3 after. The misses only moved to other lines of the profile.
- **Checking a group once for all its users** wasn't built. A user needs a mark of its own as soon as the route around it has one, so a
  list of the users that matter would have to follow every change of an outer route.

## What is left

- `peer` takes 2.8 µs for a change, against 0.5.0's 4.4 to 5.0 and a target of 1. About a dozen misses wait for each other: the switch,
  the index, the layer, the member, two actions, the faces and the next hops' labels.
- On `larkspur` a cleared route takes 8 to 10 µs, against 0.5.0's 7.6 to 9.3, and its p90 is 21 to 35 µs against 14 to 18. The profile is
  flat: the marks around the prefix 14%, adding and dropping layers 15%, proving a small layer afresh after a deletion 11%, ghosts 9%.
- Networks with millions of forwarding filters still take too long. The full `sdn_flows` was stopped after three minutes at 10 GiB, and
  `family` seed 4 after nearly three. Seed 7, with 15 million filters, takes 64 s and 3.3 GiB.

## Memory under churn

Reading the code showed three things that were never given back: a layer whose colours had been given up stayed pinned, an aggregate that
was withdrawn before the many prefixes inside it kept its ghosts, and a switch kept every mask with gaps that it had seen. The test in
`proof/src/churn.rs` has tenants come and go at new addresses, and counts what is held after each. Colours and comparisons of exits are
kept for the next tenant, and it requires only that they stop growing. A port's name that a rule has used is still kept for good.
