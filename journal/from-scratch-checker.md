# A checker that is plain, exact and still usable at full size

All figures are from a 32-core machine that was busy with other builds and runs (load up to 110).

## The problem

The engine is right only if some forty shortcuts are all sound. A second program has to say what the verdict is, from the
definition alone. It has two jobs that pull apart: to be so plain that one can believe it, and to decide 1,000 verdicts
again on 45 million rules in minutes.

## How headers are held

| option | exact | why it was or wasn't chosen |
|---|---|---|
| Walk sample headers | No | A fault on one port number of one address is missed |
| One header from each cell that the rules cut out | Yes | The cells multiply across fields, and lists have 1,000 entries and masks with gaps. Not built |
| The engine's decision diagrams | Yes | A bug there would be in both programs. Not built |
| Its own small diagram package | Yes | Chosen |

Each finding is a fixed point over the whole network, worked out before the step and after it. Nothing is kept between
verdicts but the tables.

## What it took to reach full size

| version | measured |
|---|---|
| A variable for the outcome of each whole access list; fixed points by a queue | 50 narrow verdicts on `larkspur` didn't finish in 100 s |
| The entries that name no destination share their variable across blocks; fixed points by ordered sweeps | 0.3 to 0.8 s a narrow verdict, on `larkspur` and `mesh`; the first takes 2.3 to 2.9 s |
| Filters on the destination alone treated as lists | Stanford's loop test didn't finish in 500 s |
| Those filters cut the block into slices, as routes do | 68 s, and 33 s after later work |
| A broad change, as one block | None finished in 400 s on 6 threads at full size, nor in 45 s at scale 0.03 |
| Blocks of 2,048 slices, and the paths from the changed switches compared first | 2.2 to 12.1 s each at scale 0.03, on 4 threads |

The lists are opaque variables because compiling every list is what costs. A difference that is empty over opaque variables
is empty for real headers, so a list is compiled only when a difference is left. That is sound in the one direction needed.

The comparison from the changed states is the only saving that takes an argument: a new finding needs a path through a
state whose moves differ. It is used only above 100 switches, and the random comparison runs without it. So the engine is
tested against the definition, and not against a second copy of its own idea. The shortcut has a test of its own against
the definition, kind by kind, which 3,000 seeds passed.

## 1,000 verdicts in seconds

The wrong guess was that cores alone would carry broad changes. With the versions above, no full-size benchmark ever finished
its recheck: it took over 150 s even with broad verdicts decided over sampled addresses, and one whole took over 400 s.

| cost | change |
|---|---|
| The base went into 6,000 B-trees on one core | Each switch's lines are applied in parallel: 12 s on 4 threads |
| Each case copied the whole table of every switch that changed after it | Routes are in shared pages of up to 128. A persistent map from a library would do too, but the one at hand has 16 keys to a node and another licence, and wasn't timed |
| Each question scanned all tables three times for its slices, and all filters for rewrites | Slices are worked out once, and not at all for one address. A safe narrow verdict went from 0.3 s or more to 50 ms |
| The longest route was looked up once for each prefix length (17% of the recheck) | A search from the route that sorts before: 1 to 60 ms |
| A new group counted as touching everything | Only if a rule names it on both sides |
| Every state of a changed switch was compared, for all headers | Only states whose moves differ, for the headers that differ and that a neighbour can send. A wide deny needs no walk at all |
| Unused addresses under an aggregate left nearly every block in doubt | A black hole's doubt is dropped where no rule delivers |
| An unsafe verdict needed the whole network in every block | Confirmed witnesses settle their kinds, and only the others are ruled out |

A full-size `larkspur` recheck then took 25 s, and about 400 core-seconds, on the 19 cores that it got. With 10,000 intents it
took 37 s. Both had only two broad verdicts, since one over a rack's default or port is 60 to 100 ms for each of some thousand blocks.

Three things were tried on those, at a tenth of full size:

| try | result |
|---|---|
| Blocks of 512 slices instead of 2,048 | Slower: 18.0 s against 12.0 s for a port |
| A union of all a node's moves in one descent, with no diagrams for its parts | 11% fewer samples, together with the faster route search. Dropped |
| Keeping at each node only the slices that can come to it, which takes the racks' defaults out of the graph | Kept. Not timed alone |

What is left is the diagrams' own hashing, about a third of the time. Sampling addresses was removed instead: a verdict
counts only if it was decided over all headers, and one that needs the whole network in more than eight blocks is reported as
given up, after the addresses in doubt have been judged. Those are mostly faults on one of several paths, where only the entries
upstream can tell that another kind isn't new.

## The random comparison

Blind random rules make networks where everything is already broken, and there the engine's fast paths are never taken. So
the generator also builds routed fabrics and spoils them a little, the engine runs with thresholds low enough for ten
switches, and the test fails if any shortcut's counter stays at zero. In 2,000 seeds there were 44,623 safe and 11,321
unsafe verdicts, and 18,891 witnesses were walked again. The rarest shortcut was taken 122 times.

The bugs that it found in the tunnel work are listed in [tunnels.md](tunnels.md). They came at seeds 926 to 1,373, past the
600 that `cargo test` runs. Run the soak after any change to a shortcut.

A later soak of the engine found two wrong `safe` verdicts that the usual 600 seeds had missed. One was a
switch that is removed and comes back with a loop among its own ports, about 3,800 seeds in. The other was a deny inside the
fence for an address that only a `decap` route delivers. Both seeds are now tests.

## Probing

A random step has up to four changes of up to four operations, on a network that may be broken already, so a fault that the
engine misses in one class is often hidden by one that it finds in another. `--probing` starts from sound networks and tries
four single operations, as dry runs, in each state. On the build with the charts' first two bugs it failed after 47, 128, 334
and 519 seeds, or 6 to 41 s of one core. The plain comparison took about 5,000 seeds for each failure.

## Reference

The details that the manual leaves out, as of 413c3f24.

### How it decides

1. It leaves out the headers that no changed rule can match, as they start or after a rewrite.
2. It cuts the rest into blocks by destination, and judges the blocks on all cores.
3. In each block it works out every finding of the whole network, before the step and after it, as formulas over the
   headers, and subtracts.

In a network of over 100 switches, it first compares only the paths from the states whose moves differ, and clears the
block if they have nothing new. That covers intents, and rewrites that only put on or take off an outer header. An unsafe
broad change still needs the whole network in each block that it harms, which at full size can pass the limit on work.

`hopcheck bench` therefore asks in two parts. A witness that is confirmed settles its kind. The other kinds are then ruled
out over all headers, kind by kind.

| at full size, on one core | `larkspur` | `mesh` |
|---|---|---|
| a safe narrow change | 1 to 60 ms | 1 to 260 ms |
| ruling out the other kinds of an unsafe narrow one | up to 0.7 s | up to 0.2 s |
| a broad one | up to two minutes | 5 to 11 s |

### The random comparison

`crates/compare` makes a small network from each seed, with 30 steps, and runs it through the checker and through the engine
in several set-ups: with no proof, with the default settings, with thresholds so low that every shortcut is taken, with a random mix
of the two, on snapshots, and cut into shards at random.

| it checks | how |
|---|---|
| verdicts | the same kinds, intents and `expected` |
| witnesses | each is walked again hop by hop, and must show a finding that is new, in the row that it names |
| audits | the same kinds and intents stand, each witness is true, and the causes are those that the checker lists |
| the proof | every few steps, each state of each class is looked at, and each flaw must have a mark |
| dry runs | a step is judged and taken back, and later verdicts must still agree |
| its own reach | the test fails if one of the engine's shortcuts was never taken |

The networks range from routed fabrics with a few mistakes to rules drawn blindly. They have hairpins, standing faults,
nested prefixes, masks with gaps, both families, VRFs, groups, downed ports, switches without U-turns, steps over several
switches, topology edits, intents, tunnels and other rewrites. `--tiers` and `--probing` start from networks that work,
where one missed fault isn't hidden by another that is found. Soak with those too after a change to the engine, and with
`--handovers`, which moves one address back and forth in such a network. `--tenants` adds VRFs with tunnels, gateways, leaks and NAT as
operators have them, and `--marks` sets the DSCP at edge ports. Those two and `--few-u-turns` go with any of the others.

`--around FOLDER` is the quickest. It varies the cases in a folder, such as the kept ones, each of which turns on one of the engine's arguments.
`--dense` has a few switches whose rules set the fields that filters match.

`--rollouts` starts from a small network that works, and rolls out jobs on it change by change: ACLs that a tier shares,
pinned flows, service chains, detours, longer prefixes. Jobs are interleaved, left unfinished and taken back, with dry runs in between.

`--large` makes networks of 200 to 500 switches, with 60 steps: Clos fabrics with missing and parallel links, grids, and irregular
graphs. They have hundreds of prefixes, ACLs and standing faults, and half of the changes fall in three neighbourhoods, so that faults meet.
The engine runs with the default settings, whole and in shards. Most seeds take seconds, and some minutes.

`--waves SCALE` needs no checker. Two engines judge a [generated wave](../docs/workloads.md) and spoilt copies of its rules, one with the proof and one
without. At the end, the proof that was kept up may have at most twice the marks and ghosts of a fresh one, and 200 more.
