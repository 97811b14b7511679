# What can clear a packet

[The rest of the engine](#the-rest-of-the-engine) was read later, and less closely.

## `rewrites` and `suspects`

Every file in crates/proof/src/rewrites and crates/proof/src/suspects was read, after the fixes of the six false `safe`s. No wrong verdict was found, and two stalls were.

The last column names what was run. Random steps were held against `check --from-scratch`. The program wasn't instrumented, so "held" means that networks with those ingredients agreed, and not that the branch is known to have run.

- **near**: 407,000 steps on small mutations of the six scenes. It gets false `safe`s from the release before the fixes within seconds.
- **walk**: 386,000 steps on networks of 2 to 7 switches, whose tunnels, leaks, NATs, marks and ACLs are laid along packets' own walks. About half have intents.
- **edit**: 98,000 such steps with topology edits, and 3,150 audits.
- **pad**: 99,000 steps of near and walk, with a lone switch that has over 512 groups for an aim or over 64 longer prefixes. A third have over 8 VRFs.
- **shards**: 27,000 steps of near and walk, on clusters.

| file and function | claim | what it counts on | what was tried, and the result |
|---|---|---|---|
| rewrites/landing.rs `Landing::of` (cached in `Target`) | It lists every exit of any header to a tunnel's end. | `routes.ends` and `flows.ends` are complete. No outer header meets a filter for entries. It reads a removed VRF's routes, and leaves that to `routes_all_of`. | near (ends as routes, filters, and behind leaks), edit: held. |
| landing.rs `note_unknown` | An exit that takes the header off doesn't relay it. | An inner header that is itself an outer one has a rule of its own, which relays it. | walk (nested tunnels, `decap` with `lookup`): held. |
| landing.rs `is_sure` | With one exit, or only deliveries, it is all one where the outer header goes. | Exits that deny differently, and null routes, are marked by the check of ends. | near, walk: held. |
| landing.rs `only_exits` | One route takes all of a cube out at a switch. | A packet out of a tunnel skips `in` filters. Dead ports and `out` ACLs have plain marks. | near (longer routes and dead ports at the end): held. |
| rewrites/mod.rs `Access` | No rewritten packet meets `Entries`. Only packets inside the switch meet `Switch`. | Heights. Breaches and rewrites with links get `ANYTHING`. A hairpin has no fork. | walk (hairpins, rewrites with ports): held. |
| mod.rs `Batch::only_marks` | The packet stays in its class, before any fork. | Losses at entries come from `Touches::losses`. | walk: held. |
| mod.rs `acted_on`, `images` | They hold all that `set` can make. | After `decap` it may be any header. | walk: held. Mixed families were only read. |
| mod.rs `note_ends` (early return) | With no target, nothing is stale. | A new target works its landing out afresh. | near (the tunnel before and after its end): held. |
| mod.rs `settle` (cache) | A landing changes only under a stale cube's destination, and `is_apart` only with that or at one of the group's places. | Each change of an exit, of a route that hides or follows one, or of a filter calls `note_ends`. | near, walk, edit: held. |
| mod.rs `settle_group`: `is_apart`, `watched` | Its packets have the findings of one other header. | `find_preimages` for that header, and `is_touched` for its switches. The exit's marks are plain ones. | near, walk: held. |
| mod.rs `settle_group`: `disguising` | A tunnel that is apart, and isn't delivered as it is, opens no fence. | Its exit has a plain `LEAK` mark. | walk (fences on inner and outer ports): held. |
| mod.rs `aim` (a hull that only grows) | It holds every header sent there. | `source` tests the exact outer header. | near: held. |
| mod.rs `set`: `has_lost_one`; the `has_had_` flags | A lost rule makes the step unsteady, and may have taken a delivery. | A changed landing settles its groups again, which sets `has_had_relayed_tunnels`. | near: held. |
| mod.rs `carries` | If false, only routes and filters bring the cube to a switch. | Other rewrites at entries bring their marks back with `REWRITE`. | near: held. A broad policy tunnel on 128,000 routes was no slower than before the fix. |
| mod.rs `bypasses_routes` | Only own links or an unknown landing bring a packet against the routes. | A `decap` with ports makes a landing unknown. | near: held. With 20,000 NATs a reroute takes four times as long as before. |
| mod.rs `may_steer_out` | A mere mark makes a header wanted only if a filter delivers its image. | A rewriting route is an exit, so its class has loud marks. | walk (null and denying defaults): held. |
| suspects/touches.rs `Effect`; mod.rs `of_step` | Harmless touches make no finding, and a covered touch adds none. | No rewritten packet meets an entry's deny. Twin links need U-turns at both ends. | walk (parallel links): held. |
| touches.rs `lose_at_entries`, `bare_the_routes` | A loss at an entry is new only if its switch changed. | On a transit switch, `beyond` marks the lack of a route. | walk: held. |
| mod.rs `of_step`, and each return on `effort` | Spent effort gives no answer, and never a short one. | The last `spend(0)`. | Read. The work can take a minute: see `add_preimages`. |
| mod.rs `parts`, `held_parts` | Other headers are another shard's. | A shard holds the routes that its rewrites lead to. | shards: held. |
| mod.rs `minds_quiet_marks`, `is_moot` | A quiet mark counts only if a filter delivers, or a delivery went. | `may_steer_out`, `took_delivery`. | walk, pad: held. |
| mod.rs `marks_of_sorts` | Marks that are hidden or out of reach, and leaks outside the fence, don't count. | A longer member is checked by itself. Tunnels cross only live links. | walk, edit: held. |
| mod.rs `sift`: only `REWRITE` marks | Rules that lead to no mark cause nothing. | `follow` marks every fork between rewrites. | near, walk: held. |
| mod.rs `sift`: `InsideTheFence` | A new fenced deny matters only where the fence leaks. | `opens_the_fence`, `may_leak_by_a_rewrite`, `has_lost_a_leak`. | near, walk: held. |
| mod.rs `judge_leaks` (limit of 4) | A leak is even if the hidden denies are. Past the limit it is uneven. | `beyond` takes `EVEN` off rewritten packets. | walk: held. |
| mod.rs `split_all`, `split`, `add_hulls` (limits) | Past a limit the suspect is unbounded. | It then lists every rewriter that overlaps. | Read. The limits weren't aimed at. |
| mod.rs `add`: `only_narrows` | Fewer paths make no inconsistency. | Nothing else. It is true of rewritten packets too. | walk: held. |
| mod.rs `add`: bounds, `is_joined_in_part` | Faults lie at the sites. | `REWRITE` turns off steadiness, and `UNBOUNDED` the bounds. | near, walk: held. |
| mod.rs `has_no_exit` | Nothing delivers the cube, on either side. | `is_plain`, `took_delivery`. Its limits answer no. | walk: held. |
| apart.rs `is_apart` | Only its own entries come to the mark. | `carries`. Marks with `REWRITE` are exempt. | near (the scene of the dead port): held. |
| apart.rs `is_bypassed` | No rule sends the cube over the denying link. | `carries`. It isn't used for preimages, and any rewrite at the sender defeats it. | walk: held. |
| approach.rs `approach`, `routes_by` (a step's cache, limit) | From other switches the new header can't come to the change. | `carries`. What leaves a tunnel is sifted under its own header. The limit gives up. | near, walk: held. The limit was only read. |
| rewritten.rs `rewriters` | A bounded suspect needs only the rules that cover it. | The core's `outside` searches the parts of the others. | near: held. So did a pool with 65,535 NAT filters and one address left. |
| rewritten.rs `meet`: `Stirred`, `stirred_groups`, `is_touched` | An untouched batch that is apart fares as before. | Fresh places and `is_apart`, and `find_preimages`. | near, walk: held. |
| rewritten.rs `meet`: `Steady` | Rules that no link leads to matter only under a mark. | Own ports and `may_turn_back` are exempt. `stranded` covers closed flows. | near (the scene of the U-turn): held. |
| rewritten.rs `meet`: `Inside` | A rewritten packet meets only rules that links lead to, and its own switch's routes. | `Access`. | walk: held. |
| rewritten.rs `acting`, `is_overridden` | A longer member acts instead. | On a changed switch it must do so on both sides. A placeholder has a rule of its own. | near, walk: held. |
| rewritten.rs `follow` (depth 3, fuel 32, spaces), `thin_out` | Past a limit, or at a `decap`, anything may happen. That mark makes the others needless. | A whole mark's suspect takes nothing for granted. | walk (chains and loops): held. Fuel is for each first rule, so it doesn't bound a step. |
| rewritten.rs `beyond`: `is_over` | The marks of an end that only exits are among the plain ones. | `carries` keeps `is_apart` and `is_bypassed` off them. | near: held. |
| rewritten.rs `beyond`: `with_quiet`, `stays` | An outer class with an end has loud marks. A marked packet has the plain one's route. | The check of ends, and `Touches::losses`. | walk: held. |
| rewritten.rs `of_own_ports` | One live edge port has no flaw. | `is_even`, `opens_the_fence`. | near, walk (groups too): held. |
| rewritten.rs `is_even`, `fares_alike` | It is all one which of a batch's switches rewrites. | Equal colours. The check of ends marks other exits, and `follow` the ends of flows. | walk (ECMP with shared ACLs): held. |
| rewritten.rs `stranded` | Only a closed flow near a switch with no U-turns strands unmarked. | `may_turn_back` covers own links. | near, walk: held. |
| rewritten.rs `opens_the_fence`, `may_leak_by_a_rewrite`, `may_have_lost_a_tunnels_exit` | An image that stays in the fence is delivered only at a leak. | The image's `LEAK` marks, and `disguising`. | walk: held. |
| preimages.rs `add_preimages`, `Preimages::add` | Nothing rides on a filter for entries. Each cube is opened once. | `seen` tests equality, and not cover. | 600 DSCP marks on a link, by three fields: **a right verdict, after about a minute**, before the fixes too. |
| preimages.rs `relayed_tunnels` | In a steady step, the exit matters only to relayed outer headers. | `is_relayed`, `has_had_relayed_tunnels`. | near: verdicts held. With 128,000 overlay routes behind a leak: **about 2 s for each harmless reroute, new with the fix**. |
| preimages.rs `find_preimages`: `is_stirred`, `turns_back`, `far`; `source` | A steady step ends an unmarked image as it did. | `is_sure`, `relayed_tunnels`, `bypasses_routes`, `approach`. | near, walk: held. |
| preimages.rs `is_crowded` (512), `find_marked_routes` | Many routes that are apart matter only under a mark. | Whole VRFs are met and opened instead. In a steady step, an unsure landing is never apart. | pad (crowds of translations): held. 34 networks were too slow to compare. |
| ends.rs `may_turn_back` (a step's cache), `may_strand_unmarked` | Only an altered action with one live port strands. | Both ends of a link count as changed. No live port is a mark. | near, walk: held. |
| ends.rs `of_ends`, `may_lose_unmarked` | A steady step moves ends only under marks or rewrites. | Its callers follow rewrites themselves. | walk with intents: held. |
| ends.rs `is_step_idle`, `is_idle_outside_marks`, `stirred`, the two `only_swaps_` | Every changed state ends each header as it did. | Any preimage in the scope sets `has_met_a_mark`. `stirred` needs there to be no rewrites. | Read only. No timed changes were run. |
| leaks.rs `is_even`, `note_step` (a cache of 32) | An answer lasts until an overlapping filter or the topology changes. | A lost hairpin clears it too. No answer goes back to an earlier step. | walk, edit: held. Snapshots weren't aimed at. |
| losses.rs `sample_of_losses`, `of_step_past_losses`, `beyond_losses` | After one black hole, plain losses add nothing. | It is off if any rule rewrites. | Read only. |
| rollouts.rs `is_plain`, `edit_of_a_zone`, `has_no_end_to_gain` | With only ACL marks, no entry gains a deny or a delivery. | No rewrite or preimage. Marks from beyond a rewrite have no owner. The cache `acls.sure`, which wasn't read. | walk (small shared ACLs): held. Large zones weren't tried. |
| rollouts.rs `edited_bindings`, `turned_and_let_out` (limits) | Only headers that the edit turned, and an exit lets out, can be inconsistent. | `is_plain`, and no filter delivers. Each limit widens. | walk: held. The limits were only read. |
| sidestep.rs `sidesteps`, `is_on_the_floor` (limits) | New next hops that meet no site add no finding. | Steady, downhill, and no leak, preimage or rewriter. A longer route that rewrites has its own suspect. Limits answer no. | near, walk: held. |
| summed_up.rs `expand_the_small`, `join_summaries` | A wider mark is sound. | Marks from beyond a rewrite have no owner, so they aren't joined. | Read only. The padding's marks lie on an island. |

## The first reading, with the fixes

The table is the model tester `engine2`'s. The model developer `engine` read the same two folders while mending them, and also `standing`, `upkeep`, and the core's `search`, `examine` and `changed`.
That found [a step that adds a VRF](bugs/leak-into-a-new-vrf-called-safe.md).

No shortcut was deleted. Each that failed had a condition missing, and its argument holds with that. Without the steady shortcut for rewrites, each underlay change would search all its tunnels:
2 s for 128,000, as a first fix showed. The remembered leaks and the sweep's remarking stay, and are now checked.

## Which checks catch a missing guard

Each of eight guards of the fixes was taken out in turn (the last ones in `experiments/planted-bugs/guards.txt`).

| check | caught |
|---|---|
| The kept cases | All eight |
| Every pair of operations on three scenes, with the claims checked: 7 s on four cores | All eight. But the scenes were written with those bugs known, and three guards were caught only after their scene was changed |
| `--chains`, a random generator aimed at rewrites, with the claims checked | The stale landing in its second network. An earlier version also caught the removed VRF. Four others weren't caught in 65,000 steps each, and two weren't in 14,000 |

So holding a kept value against a fresh one finds a bug at once, and a wrong argument still needs a scene close to it.
With all guards in, the new checks found nothing in 1.1 million steps, which included all 150,000 sequences of up to three operations on an earlier version of the scenes.

## The rest of the engine

One reader, the model developer `engine` of the third session, who had written none of it. A row is a shortcut's main claim, and not each early return.
Networks were built against only the [58 guards](exactness.md#the-58-planted-bugs-that-were-left) that no test caught. Other rows were only read. Nothing was deleted.

| where | claim | what it counts on | found |
|---|---|---|---|
| tables: `PortMask`, the filter index, the lists by port | They give the same sets and the same order as the plain forms did. | Each write keeps them up. | |
| pool; engine `panics` | After a panic the engine goes on without its proof, and is still right. | The tables hold nothing that only the proof explains. | [They kept its shelves](bugs/lost-proof-hides-fenced-denies.md). |
| proof `routes`: `check`, `lower`, `steers`, `relabel` | Each rule without a mark leads downhill, to its own colour. | Lowering a state keeps the arcs into it downhill. A new label has the inner layers checked. Past a limit there is a mark. | |
| `routes`: `ends`, `paths`, `promises` | A class's exits and dead ends all have marks, its own or an outer layer's. | A member that comes, goes or ceases to follow has its class checked. | |
| `acl`: `zones`, `colours`, `sure`, `compare`, `respelling` | Switches of one zone deny alike, but for marked headers. A respelled list is the same list. | The lists are compared again after each edit of a list or a port. | |
| `acl`: `fence`, `hidden` | A shelved deny acts only inside the fence, which is delivered only at leaks. | A deny leaves the shelf in the step that uncovers it. | |
| `flows` | A closed flow delivers all that it takes, or has a mark. | Denies that cross it have marks. | |
| `marks`, `mark_index`, `index`, `summaries`, `islands` | A wider mark is sound. A mark on an untouched island is out of reach. | A new VRF touches all islands. Spent effort gives no answer. | |
| `upkeep`, `moved`, `standing` | Only what a step wrote, and what lies inside it, needs a check. | `recheck` holds that against a fresh proof in tests. | |
| core `argument`, `examine`, `exceptions`, `longer`, `apart` | What holds of one packet holds of its cube, but where a rule breaks a claim. Each such rule gets its own search. | Every answer that was used left a claim. | |
| `reach`, `cycles` | An answer for a node lasts for the cube. | A "no" that was given inside a cycle is taken back once the goal is found. | |
| `changed`, `gains`, `upstream`, `handover`, `sites`, `anywhere` | A new finding needs a changed state that is worse off, and a fault lies at a site. | The suspect's bounds, which rewrites turn off. | |
| `parts`, `step_search` | One witness settles a kind, in any order of the parts. | A part that runs out of work leaves its kinds open. | |
| `sweep` | A class whose lanes end alike on both sides has no new finding. States below the floor meet no site. | What it gives up on is searched. Rewrites other than marks stop it. | |
| core and engine `audit` | Faults lie only at marks, and one inquiry speaks for the classes that fare alike. | A longer route with a flaw has its own mark. | K53: its count of prefixes was too low. |
| engine `judge`, `walk/gains`, `deferred`, `budget`, `recheck` | A path is the same on both sides up to its first changed state. A spent budget never gives `safe`. | Edits turn the first off. | K83 is [open](bugs/given-verdict-becomes-too-complex.md). |
| `doubt`, `blind` | A header that meets no unmodelled rule or blind switch fares as modelled. | Premises are reviewed when rules near them change. | K44: an `expect` covered other kinds. |
| `intents` | An intent can break only within its range. A longer class breaks it only from a switch with a longer route. | Ranges are worked out again when a step may widen them. The second needs no rewrites. | |
| `overlay`, `diff`, `meet`, `together`, `moved` | A step bears only on what it touches, and on the preimages of that. | A shard mirrors all targets of its rewrites. | |
| rewind `gather`, `net`, `replay`, `reach` | Operations on other headers commute with those that are taken back, and only the last write of a key counts. | All writes of a key are picked, or none. Each switch's order is kept. | |
| `rewrites`, `backfill`, `premises` | A header that nothing rewrites meets only the steps that touch it. | The history has the rewrites that have since gone. Each limit widens. | |
| `inert`, `plan`, `window` | A step's place can't matter if all that its packets can come to is idle. | "The same links" are the rule's ports, and not the live ones, which a peer's step could alter. A spent budget calls the step unchecked. | |
| `doubts`, `lagging`, `leads`, `blockers` | A witness is firm if no unordered step or stale switch bears on it. A second look needs only the addresses of steps that were placed since. | A lost topic has everything judged again. | |

`rewind` was read once through, and nothing was run against it. Its arguments about clocks deserve a slower reading.

**Not read:** the engine's `walk` (but for `gains`), `sets` and `store`, which the comparison holds against the from-scratch checker.

The second judging has caught a planted bug only [in a simulated fleet](bugs/second-judging-skips-changes.md), as a late finding. Nobody has seen its alert fire in a real cluster.
