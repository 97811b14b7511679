# Networks with many filters

**The problem.** The first scoreboard on a cluster (323d1c96) missed 100 ms on every network that has many ACLs. `firewalled` left 43% of its changes unanswered,
and the p99 was 4,560 ms on `acl-tiers`, 345 on `campus` and 137 on `cdn`. On `larkspur`, a wide permit held up every gated change for 10 to 30 ms.

**The method.** `hopcheck-compare`'s `replay` example ran full-size waves in 15 shards, of which it loaded 3 or 8. `perf` said where the time went, and a print of each search's exceptions said why.
All figures below are CPU time in those shards only, from single runs on a busy machine. A ratio under two means little.

## What each change gained

| cause | change | by itself |
|---|---|---|
| To find an old dead end, or a delivery anywhere, the search followed every entry through its ACL | Look at each switch's actions first, and walk only what leads to those that can end a path so (`core/anywhere.rs`) | Not recorded |
| Each edit of a roll-out compared two whole ACLs | Line their entries up, and try one header first (`acl/compare.rs`) | Not recorded |
| A look at one port read the head of all 48 ports' lists | Keep a word of ports beside each list | Not recorded |
| One shard of `acl-tiers` drew a false fence (below) | Draw none if more than 8 switches each let many of their own services through it | Seeds 31 and 32, 8 shards: 25 and 36 cores to 4.5 and 4.8. The first two figures are of unfinished waves |
| Each permit of a rack's firewall got a search whenever that rack's routes changed | Its packets fare as the rack's own, unless its filters changed (`core/handover.rs`) | `firewalled` 12: the groups' 2.4 s to 0.33, and the longest from 187 ms to 21 |
| While a switch was cut off, each cube asked all 6,000 switches whether they deliver it | List the exits once for a step | `campus` 14: the longest step from 6,028 ms to 428 |
| For a deny near a prefix's exit, a guessed header walked the whole network to find an entry that reaches a standing fault | A guess goes back from the fault instead. It may miss, since the search follows | `firewalled` 17: such steps from 58 ms to 4. `larkspur` 8822: from 43 to under 11 |
| The second search, for an unexpected finding, swept suspects that `expect` covers | Leave those out | `acl-tiers` 31: 4.5 cores to 3.8 |
| A wide permit that overrides nothing met every mark, and built several zones' charts in order | It touches no header. A chart now uses up a step's work in order | `larkspur` 8822, 3 shards: no step over 7 ms in order afterwards. The run before had all 15 |
| Hundreds of ports or policy routes share one action, and each was tested | Test each action once | `campus` 12's worst step: 1,586 ms to between 1,031 and 1,409, which is within the noise. Not measured on the draws |

## The false fence

The fence is the headers that nearly every edge port denies. A shard holds only the filters that can match its own addresses. Each rack of `acl-tiers` permits its own services and denies the rest,
so to a shard, other shards' racks seem to deny nearly everything. Its own racks then all leak. Most shards have 500 racks, see that, and drop the fence.
The one with the last 38 racks stayed under the limit of 64 leaks. A leak turns off the argument that clears roll-outs, so each step above those racks took 2 to 3 s.

The mend is one more threshold, so a shard with 8 such racks or fewer still has the problem. We thought of dropping each part of the fence that any rack leaks. But then one border with exceptions would cost 5,000 racks their fence.

## Wrong guesses

- **That `acl-tiers` was bound by comparing ACLs in order.** Three shards of seed 11 said so, and none of them was the slow one. Load every shard before trusting a profile.
- **That `cdn`'s stalls of 15 ms came from reading a router's policies once for each nested prefix.** Reading them once for the outermost changed nothing, so it was taken out.

## What is left

On seeds that no change was tuned to, 3 shards of 15 need 0.2 to 0.5 cores for `firewalled` 21 to 23, 0.3 for `campus` 21 to 23, and 0.8 for `acl-tiers` 33. Their longest steps take 17 to 287 ms.

| case | what bounds it |
|---|---|
| `firewalled`: a wide deny is lifted where tenants have no default route. Mostly 0.1 to 0.3 s a shard, and 2 s or more on seed 15 | A dead end is new only if no entry anywhere had one. So each permit of this firewall must be covered by another's, and up to hundreds of ACLs are read for each. It needs one index of all firewalls' permits |
| `acl-tiers`: the first step of a roll-out, up to 0.7 s | With over 128 exits below a spine, the turned headers aren't narrowed, and each rack's entries are searched |
| `acl-tiers`: an ACL of 1,700 entries is written again, 30 to 80 ms in order | Each new deny is held against the fence, and at times the two spellings against each other |
| `campus`: a port of a switch with an ACL on each port and a policy route, up to 1.4 s | Each port's permit is a cube, and each cube lists and sorts the longer prefixes again |
| `campus`: a few ports, 50 to 60 ms in order | The proof checks the rules that use the port again |
| `cdn`: 15 to 27 ms in order, a dozen times a second | A prefix is proved afresh, and the policy routes of the routers beside it are checked again |
| Draw 102, 5 to 8 cores at a fifth of full size | The sweep gives up. About 200 policy routes by source each get a cube, with up to 7,000 claims |
| Draw 108, 3 to 4 cores likewise | The sweep gives up on paths through dozens of different ACLs. The search for loops then takes each permit with each of 1,300 prefixes |

Draw 109 wasn't looked into beyond its walk of classes.

## Exactness

Ten bugs were planted in the guards that were kept, and the random comparison caught nine within a minute each. Two needed other generators than the first that we tried, and are now kept cases.
It missed leaving the changed switches out of the list of exits. The search asks those switches' own packets first, which may make that guard idle.
