# Slow steps leave the line, on snapshots

**The problem.** One slow step stopped its shard. In a dead rack's incident, a third or more of the wave went unanswered while 24 of 32 cores were idle.

## The first trial

[experiments/snapshot-lanes](../experiments/snapshot-lanes) made the tables and marks copy-on-write pages, and played the wave open loop in one process.
Everything was full size, for 10 s, on 10 cores of an overloaded machine. Figures are single runs, and CPU times varied twofold.

### Stages, and simulated queues

Old tables, 24 cores. Slow steps were cut off at 200 million units and sampled where numerous, so these err low.

| cores (longest ms), then p99 in ms | apply and upkeep | sifting | slow core | in order | off-line | split | sifting and quick core off-line too |
|---|---|---|---|---|---|---|---|
| `larkspur` 7101 | 0.21 (22) | 0.08 (7) | 1.5 | 9,936 | 276 | 41 | 1.2 |
| 7102 | 0.23 (20) | 0.09 (7) | 1.8 | 14,902 | 174 | 171 | 1.8 |
| 7103 | 0.20 (8) | 0.09 (10) | 1.9 | 14,577 | 2,717 | 149 | 1.2 |
| `+rack` | 0.23 (24) | 0.74 (12) | 8 | over 60 s | 14,613 | 12,856 | 1,691 |
| `+spine` | 0.22 (15) | 0.18 (12) | 48 | over 60 s | 18,687 | 17,593 | 17,694 |
| `+bad-acl` | 0.22 (19) | 0.47 (184) | 282 | over 60 s | over 60 s | over 60 s | over 60 s |
| `anycast` | 0.15 (12) | 2.6 (750) | 1.7 | 33,805 | 18,339 | 18,339 | 157 |
| `dragonfly` | 0.77 (1,016) | 0.55 (356) | 4.1 | 44,699 | 19,769 | 19,769 | 1,949 |
| draw 9301 | 8.0 (63) | 0.39 (45) | 3.3 | over 60 s | over 60 s | over 60 s | over 60 s |
| draw 9305 | 0.38 (20) | 6.9 (294) | 38 | over 60 s | over 60 s | over 60 s | 14,358 |
| **rows of 23 under 100 ms** | 16, by itself | | | 0 | 1 | 2 | 8 |

| what is long in order | longest, or cores |
|---|---|
| Upkeep of `set_port` | `isp` 64 ms, draw 9306 145 ms, `dragonfly` 1 s |
| Upkeep of filters | `campus` 151 ms, `acl-tiers` 482 ms; 8 cores on 9301, which 4 shards didn't divide |
| Proving a layer afresh | `backhaul` 137 ms, `cdn` 60 ms |
| Sifting | `firewalled` 2 s, draw 9302 61 s |
| Weighing unmodelled rules | 2.8 cores on `larkspur+unmodelled`; 41 s on 9305 |

### Built

| p99 in ms; each row adds to the last | 7101 | 7102 |
|---|---|---|
| In order | over 12 s | over 12 s |
| Slow searches on snapshots, unsplit | 475 | 473 |
| Split over 9 threads | 165 | 699 |
| No core in order | 11 | 300 |
| Slow sifting off-line, and busy switches first | 5.6 | 201 |
| 4 shards, sharing 6 threads | 4.4 | 9.3 |
| *Instead:* 3 trailing copies, in 6.5 GiB; with no core in order | 43; 1,290 | |

| the last set-up | p99 in ms |
|---|---|
| `larkspur` 7101 to 7106 | 4.7, 7.4, **2,815**, 24, 5.5, 7.5. All but the last have 1 or 2 steps `too_complex` or unanswered. Beside a build, 7104 and 7105 had 1,000 and 192 |
| 7103, with a tenth of the budget | 4.5, with the same number `too_complex` |
| `peer`, `mesh`, draw 9308, `gpu-rails`, draw 9306, `isp`, `anycast` | 0.4, 1.1, 5.3, 12, 19, 27, 60 |
| `backhaul`, `campus` (one shard), `dragonfly` (9.7 GiB) | 141, 493, 2,282 |
| Draws 9301; 9307; 9309 | Never catches up; over 7.4 GiB; didn't load |
| 9302 to 9305, `firewalled`, `cdn`, `acl-tiers` | Not played: simulated at over 3 s |
| `+rack`, `+spine`, `+bad-acl` | 11,808, and twice no end. The in-order part: 2.5, 0.8, 1.7 |
| Their share over 100 ms; without each switch's order | 44, 19, 38%; 5.1, 0.9, 1.2% |
| Those, with a budget of a million | 5,043, 2,469, 9,284, with 165, 400, 704 `too_complex` |

| median µs of a narrow change | old tables | no snapshot | one in 200 steps | in 4 | every step |
|---|---|---|---|---|---|
| `larkspur` | 6.8 | 10 | 17 | 23 | 32 |
| `peer` | 3.2 | 4.5 | 7.6 | 9.3 | 12 |

| also measured | |
|---|---|
| Taking a snapshot; the core's reads | 1 to 15 µs; 20% slower |
| Memory on `larkspur` | The same at the load. 12 MB for each snapshot 2,000 changes apart; 0.2 GiB for one kept 10 s |
| Paging full rows | `peer` with 30 snapshots: from over 6 GiB to 1.2 |
| Splitting, on 9 threads | 6.5 to 8.4 times, but one cube can take 1.5 s |
| Shards sharing witnesses | `gpu-rails`: the pool from 8.3 cores to 0.6 |
| 1, 4, 15 shards | 0.7, 1.0, 1.2 cores in order; 1.8, 1.9, 2.5 GiB; p99 6 to 91, 4 to 6, 89 (unpinned) |
| Cold caches for each part | 2% more work, and a repeatable count on the step compared |

### Its wrong guesses

- **That a tiny budget in order is cheap.** It costs 0.25 to 0.9 cores on `larkspur`, and one cube overran it by 40 ms.
- **That only the core is slow.** Sifting is too, so the proof needs snapshots.
- **That a small budget rescues incidents.** Thousands of middling steps fill the pool, and each switch's order multiplies the late share by 9 to 31.
- **That one shard will do.** Its thread is 70% busy.

## In the engine

Figures are from [experiments/deferred-steps](../experiments/deferred-steps): a full-size wave of 5 to 10 s on **one** engine with all destinations, seeds 7201 and 7202.
They are CPU times of single runs, on a machine with a load of 60 to 450, where the same run varied by a third. Slices were timed on one thread and dealt to
16 imagined idle cores, so no figure here has the pool's locks or wake-ups. No answer went against a label.

### What a snapshot is

| option | outcome |
|---|---|
| The trial's: the tables, and those parts of the proof that sifting reads | Each part had a `snapshot` that left fields empty, and whatever read one panicked or lost a shortcut. Sure gates, intents, unmodelled rules and audits stayed in order |
| A writable fork with no proof | Not built. Each broad step of a rewind or a plan would search everything |
| **The whole engine, in persistent collections** | Chosen. It takes 1.4 to 7 µs to take and drop one on eight shapes, and either copy may take further steps. `Proof` derives `Clone`, so no new field can be forgotten |

Doors for the walk, and the index of unmodelled rules, are built by whichever copy first needs them, for all that have the same switch or rules. The walk's other caches start cold.
Networks with many premises, intents or unmodelled rules weren't timed.

The core had two drivers, for one thread and for parts. Only the second is left, and `Engine::judge` runs the same stages without a snapshot.
The trial's shards shared one budget, which made `too_complex` depend on timing. Now they share only witnesses.

### What each change gained by itself

| change | before | after |
|---|---|---|
| A switch's hash tables in pages, since each first write had copied 10,000 groups. Shallower pages of layers came with it | `dragonfly` in order: 1.5 cores, a fifth of it in `clone` | 1.0, and a twentieth |
| The same on `larkspur`, whose run also had the next row | 0.89 and 0.94 cores; 31 to 34 µs a narrow change | 0.65; 23 µs. On `backhaul` nothing |
| Sure gates find their ways at the load, and renew only those that narrowed | `larkspur`'s longest step in order: 78 to 113 ms | 28 ms |
| A filter that goes finds its marks by their index, and not by every deny | `campus`'s: 266 to 384 ms | 39 ms |
| Riders list the routes of a port once in a step | Sifting for 160 to 350 ms on `isp`, `anycast` and `gpu-rails`, 77 to 83% of it for riders | None of those steps is among the slowest. Others' work on the core landed in between |
| The index of prefixes grows in 64 parts | One step of 53 ms on `anycast` | Not measured again |
| The searches of the classes that a sweep leaves can pause | `acl-tiers`' longest slice: 248 ms | 51 ms. A step of 155 ms ends in 13 |
| A scan of filters fetches its entries in batches | `acl-tiers` in order: 3.2 to 3.7 cores | 2.5 |
| *Lost:* only 100 units of sifting in order, for 2,000 | `acl-tiers`: 3.7 cores in order, 1.9 off the line | 3.3 and 5.3. What a snapshot learns about gates is lost with it |

### How far a step splits

Searches pause by counted work. A long sweep is cut beforehand into at most 16 spans of addresses.

| step | CPU, ms | on 16 cores |
|---|---|---|
| `isp`, ports come up | 1,257; later 108 | 182; 17 |
| `anycast`, a default route, cut off at 3 s | 3,029 | 234. In a later run, one cube of it took 2 s |
| `acl-tiers`, a default route | 3,530 | 314 |
| `dragonfly`, a host route | 240 to 630 | The same: it is a few cubes, one after another |

So a core-second ends in 80 to 180 ms if it has many cubes, and no sooner if it has one. Sifting isn't split: what is left of it is up to 190 ms for a dead switch's marks,
which all come of one touch.

### Memory

With each snapshot kept for 20,000 steps, `larkspur` grew by 390 MiB, and by about 60 without. The trial's 6 KB for an operation put that at 196, so the estimate's constants were raised by three quarters.
`backhaul` grew by 124 MiB over 1.2 million steps and 844,000 snapshots, of which the tool's own records are 60 to 100.

### Upkeep has no bound of its own

The plan was to mark what is stale, and mend it later. But the sweep reads a class's ends and the sifter its rewrites, so until the mend every step on those headers would be
searched with no proof. For a default route that is seconds, to spare tens of milliseconds. It wasn't built. The longest causes were made cheap instead, and these are left, for a whole network on one thread:

| in order | ms |
|---|---|
| `backhaul`: a default route lowers many switches, and each one's longer routes are checked | 100 to 270 |
| `dragonfly`, `acl-tiers`, `isp`: a step of 2,000 to 12,000 operations | 40 to 100 |
| A switch loses or regains all its ports | 25 to 100 |
| `cdn`: a layer is proved afresh, and the filters beside it are checked | 30 to 50 |

### Wrong guesses

- **That few steps would be deferred.** It is 1 to 4% on most shapes, but 15% on `larkspur` and `cdn`, and up to 70% on `backhaul`, whose searches take 30 µs. So the first write after a snapshot is the common case.
- **That a cost which only had to exceed the limit in order could be any size.** It was a million units, so a hundred of them spent the whole budget for sifting, and made every header a suspect.

### Exactness

`compare` has set-ups that are "off the line". Slices of one unit run in random order across shards that share witnesses. After each step either the engine or its snapshot goes on, and the other is spoiled.
Of six planted bugs it caught four within 1,000 networks: a lost span, a lost rest of a search, caches kept from another step, and an answer given in order although a walk was left.
It missed the layers around a span's start, and the search for an unexpected finding after another shard's expected one, in about 80,000 steps each. Those two now have tests of their own, which fail with the bugs.
