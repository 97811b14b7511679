# Making the new engine exact

The four trials, stacked, had four known wrong answers. They had come after 8 million clean steps of the random comparison, so more steps
of the same wouldn't do. [The first checks](checking-the-proof.md) came before this.

## The wrong answers

Each has a case in `crates/compare/tests/cases`. No shortcut was taken out: each had an argument, which its module now gives.

| case | what was wrong | the invariant | found by |
|---|---|---|---|
| `added-edge-port`, and `-with-a-permit` | A false `safe`. The search left out an edge port whose findings are its switch's | Only *new* findings count, and all of an added entry's are new | Known |
| `exit-with-unlike-links` | A false `safe`. Sure gates cleared a mark on one link of an exit | A chart sees only ACLs that are in colours | Known |
| `null-route-owes-a-tail` | A missed inconsistency. Only exits' tails were compared, but any path may pay one | Each exit owes every tail of its class, or is marked | Known |
| `dead-end-` and `loop-owes-a-tail` | The same | | Editing that case by hand |
| `no-u-turn-in-a-removed-vrf` | A false alarm. A switch that the step didn't name was taken to be alike on both sides | A VRF that goes changes every switch | Variations, after 0.9 million steps |
| `flow-and-acl-mark-alike` | A false `safe`. Two marks that differed only in their owner were thinned to one | The floor goes by the owners | `--rollouts --only-rewrites` |
| `sixty-four-spines` | A false `safe` with the default settings. A path through each of 64 gates filled the word that meant "passes no gate" | One bit is no gate's | Reading |
| `detour-goes-beside-a-floor` | A false `safe`. A step that removed a detour counted as steady | Steady means that paths led downhill before it too | Reading |
| None | Sure gates' ways were rebuilt, and the other charts weren't told | Every chart hears of each new way | Reading. Never reproduced |
| `model-of-two-zones` | A lost mark. Comparing for one zone cleared a member's marks for another, whose model it then became | Heirs are chosen before any member is compared | The recheck |
| `denying-route-beside-sampled-exits` | A lost mark. Sampled exits kept the class's marks if those had the same headers | They must be at the changed exit | The recheck |
| Seed 1060 of `--low-limits`, in `tests/engine.rs` | A false `safe`, in that day's speed work. The second search dropped a black hole whose suspect had been left out | A witness outlives the search that found it | Reading, and then a new set-up |
| `rewriting-exit-gains-a-path` | A false `safe` with the default settings. An exit that rewrites got its first height, and its class's ends weren't compared again | Whatever the check of ends reads of a label queues that check | `--low-budget`, 6 million steps after the fix before |

Reading found four of the eight new causes. A small network can't have the one with 64 gates.

## Wrong guesses

- **That patch 2 brought the added edge port's bug.** The line at fault is older. We take it that a guessed header had hidden it.
- **That the mark belongs on the path that denies.** The first fix of tails marked the null route, the dead end or the loop. But the tail denies
  before that site is reached, so the search still cleared the header. It passed the known case, and failed two variants of it.
- **That coverage would lead to bugs.** See below.
- **That the sampled exits were sound.** They had been read, and passed, an hour before the recheck showed otherwise.

## Ways to find more

| way | steps | new causes |
|---|---|---|
| **The recheck** (`proof/src/recheck.rs`): every fourth step, each state of each class must have a mark for each flaw | | 2, in its first 4 million steps. It also raised five sorts of false alarm, where a fresh check is warier than it needs to be |
| **Variations** of the kept cases (`--around`), up to 6,000 steps a second on a core, where `--rollouts` has 2,000 to 3,000 | | 1 by itself, and one of the recheck's. Once a case is kept, they find its bug again within 10,000 steps |
| A random mix of tiny and usual thresholds | | None that another set-up didn't show too |
| Seven more themes for `--rollouts`, one for each shortcut of `shapes` | | None by themselves. Of the first 27 planted bugs, in 30,000 steps each, they catch 8 where the old themes caught 5 |
| `--dense`, ported from a script | | None |
| Variations guided by the compiler's counts of branches (`experiments/planted-bugs/guided.rs`) | 4.6 million | None. It ran before the recheck existed. Its 830 small cases were good seeds for the hunt below |
| A build in which the constants that only large networks pass are 2 or so (`plant.py small`) | 0.8 million | None |

The checker takes a third of the time, so a faster one would gain little. It took over 12 GB on one seed, so it now has a limit there.

A wrong claim of the proof makes a wrong verdict only if some entry forks in just the right way, and no other finding of that kind hides it.
That is why checking the claim itself gained most. The suspects' bounds and the sweep's floor have no such check yet, and it is what I would add next.

## Planted bugs

`experiments/planted-bugs/guards.txt` has 119 guards, nearly all of `shapes` and `tail`. One build holds them all, and a variable turns one off.

| way | caught |
|---|---|
| The 40 or so cases that had once failed, as they stand | 29 of 118 |
| Variations of those, for 30,000 steps each | 49 of 118. The median took 2,400 steps |
| `hunt.rs`: variations of whichever cases the bug alters the work on, for 10 to 15 s, up to three times | 35 more than the kept cases |
| Cases written by hand from the guard's argument | 26 more |
| **The kept cases then** | 91 of 119. The last fix added a guard, which covers two others' cases |

So the generators by themselves still miss over half of these bugs in 30,000 steps. What closes the gap is a kept case for each guard, which the
variations then start from. Those that are still missed are [listed below](#planted-bugs-again).

## The soak

`scripts/soak.sh` runs every generator in turn. With some runs of variations alone, that made 19 million steps on a dozen builds. Since the last fix,
6.8 million have agreed, 3.6 million of them on 6fd654ed. Most were variations, with no audits.

## The last round

A second reader went through the engine's new commits, and the soak ran beside them. These faults were on main, and no release had them.

| case | what was wrong | found by |
|---|---|---|
| `deny-across-many-flows` | A false `safe`. A deny that crossed over 256 closed flows had one wide mark, and a steady step's search took those flows to meet no site | Variations |
| `steer-` and `flow-beyond-an-opaque-bundle`, `follower-of-an-opaque-route` | A false `safe`. A bundle's links counted as alike under an opaque colour, though a filter took the packets of only one | The recheck, then variations |
| `default-tunnel-after-a-crowd` | A false `safe`. A default route's tunnel was dropped when a step touched over 512 others | Reading |
| `vrf-returns-on-an-island` | A missed finding. A VRF returned that a lookup on a switch with no links already named | Its author |
| `follower-goes-with-its-exit` | A lost mark. An exit and its follower went in one step, and the inner class's ends weren't compared again. We made no wrong verdict of it | The recheck, with `--focus` |
| `tunnel-inside-a-whole-suspect` | A false `safe`, once naming the suspects had run out of work. A whole VRF was swept past a route that rewrites | `--low-budget` |
| `hairpin-lost-inside-the-fence` | A false `safe`. A leak was still taken to be even after a route began to use a hairpin's cable | Variations, over 17 million steps into the final soak |

Reading found five more before they landed: three wrong audits, a false `safe` of the sweep (`lanes-of-two-colours`), and one of the gate.

One finding of a kind hides a missed one of that kind. `--focus` therefore expects nearly all findings, so that a verdict turns on one class. Its gain wasn't measured.

The recheck raised a false alarm in the gap of a filter's mask, and was loosened there (9b30b24d). It is as strict as before for each class that the filter can match.

### Planted bugs again

On a50878ff the kept cases catch 160 of 224. One more, `tunnel-inside-a-whole-suspect`, needs a low budget, which the cases' test also gives.
So nothing shows that these guards are needed, or that they suffice:

`respelled-across-shelves`, `respelled-in-an-edit`, `way-u-turns`, `sure-u-turns`, `rollout-edited-exit`, `rollout-marked-exit`, `rollout-opaque`,
`plain-rewritten`, `plain-lost-leak`, `bypassed-rewrite`, `bypassed-changed`, `downhill-beyond-rewrites`, `sidestep-leaks`, `sidestep-preimage`,
`sidestep-rewriters`, `follower-steers`, `follower-marked`, `follower-begins`, `follower-ends`, `exit-one-zone`, `tail-of-outer-exits`,
`samples-new-exit`, `detour-relabelled`, `hairpin-u-turns`, `hairpin-edit`, `respelled-layers`, `hairpin-in-an-audit`, `handovers-source`,
`dead-end-changed-rewrites`, `dead-end-far-rewrites`, `wanted-before`, `upstream-rewrites`, `departure-edges`, `departure-own-filter`,
`departure-longer`, `audit-route-denies`, `floor-leaks`, `floor-steered-state`, `floor-bound-steers`, `floor-touched-site`, `escape-fenced`,
`listing-hides`, `passes-over-edit`, `sweep-trusts-floor`, `remarks-cycle`, `sibling-before`, `sibling-steers`, `longer-coloured`, `sidestep-ports`,
`sidestep-u-turns`, `sidestep-links`, `sidestep-steered-heights`, `sidestep-closed-flows`, `away-own-site`, `tunnel-apart`, `tunnel-edge-exit`,
`tunnel-marker`, `remarks-class`, `remarks-links`, `remarks-edited`, `remarks-cross-the-fence`, `crowd-apart`, `crowd-filters`.

Some look redundant, such as `listing-hides` and `bypassed-changed`. They stay, since that hasn't been shown.

### The final soak

It ran for 43 minutes on 12 shared cores. Each of the first two commits showed a wrong answer, which the next one mends. These are thousands of steps:

| arguments | fa2bec30 | a50878ff | f04d36de |
|---|---|---|---|
| `--around kept --verdicts-only` | 6,807 | 7,821 | 11,855 |
| `--around kept --verdicts-only --focus` | 5,779 | 6,705 | 8,846 |
| `--around kept --low-budget --focus` | 0 | 958 | 1,472 |
| `--rollouts --verdicts-only --no-intents` | 319 | 528 | 1,034 |
| `--rollouts --verdicts-only --no-intents --focus` | 160 | 252 | 465 |
| `--probing --verdicts-only` | 175 | 176 | 257 |
| `--dense --verdicts-only` | 123 | 165 | 201 |
| `--rollouts --verdicts-only --few-u-turns` | 101 | 143 | 203 |
| `--rollouts --verdicts-only --longer 6` | 106 | 128 | 155 |
| `--around kept --low-budget` | 0 | 151 | 190 |
| `--around kept` | 47 | 75 | 120 |
| `--rollouts --verdicts-only --only-rewrites` | 45 | 57 | 85 |
| `--rollouts` | 25 | 42 | 82 |
| `--low-budget` | 36 | 42 | 52 |
| `--rollouts --low-limits` | 36 | 35 | 45 |
| `tiers.py` | 27 | 32 | 44 |
| `--tenants --verdicts-only --no-intents --focus` | 16 | 39 | 44 |
| `--tiers` | 11 | 22 | 24 |
| None | 9 | 13 | 18 |
| `--handovers` | 8 | 17 | 14 |
| `--local` | 6 | 6 | 10 |
| `--waves 0 --changes 60` | 2 | 7 | 10 |
| `--rollouts --marks` | 5 | 5 | 5 |
| `--dense` | 4 | 5 | 5 |
| `--tenants` | 2 | 4 | 6 |
| `--local --tenants` | 1 | 2 | 3 |
| `--large --verdicts-only` | 1 | 2 | 1 |
| **All** | 13,849 | 17,434 | 25,245 |
| Failed runs | 2, of one cause | 1 | 0 |

That is 56.5 million, but only 25.2 million on the final engine, so the aim of 50 million there wasn't met. 93% of the steps had no audits, and one set-up each.
Two other builds agreed too: 1.4 million steps of fa2bec30 with small constants, and 0.3 million of a50878ff with every VRF a suspect.

A later soak of the final engine added 12.6 million steps, which makes 37.9 million with no wrong verdict. One of its runs failed [another check](#needless-marks):
after `--waves 0 --changes 60 --from 88056150400024`, the kept proof has 316 marks, and a fresh one 48. Needless marks cost only time.

The last wrong answer took some 25 million steps to find. We expect that others remain.

## The extra session

### Needless marks

The wave's dry runs each spoil a rule and put it back. Where that rule is a permit above a default deny, the deny leaves the fence, and nothing brings it
back when the permit returns. Nine such denies made the 268 needless marks: 216 with closed flows, 48 among exits and 4 in zones. They last until the next load.
Our first guess, that a fresh proof picks another fence, was wrong: the two fences were the same.

| option | result |
|---|---|
| Move the deny back in the step that brings the permit | Not built. A shelf holds for both sides of a step, and before that step the deny acted outside the fence |
| Prove everything afresh | Not built. It would hold up the shard for each such step |
| Remember the denies that left, and look at them again once a step with a permit for their switch has closed | The kept proof has 48 marks, as a fresh one does. 181,000 steps around three cases of the fence agreed |

The last is [a patch](../experiments/refenced-denies), and **isn't in the engine**, so that seed still fails. It was ready only after the engine froze, and gains only time.
It still needs a test of its own, planted bugs, a soak and a timing.

### A step that is too complex

`--large --verdicts-only --from 159405076000011 --seeds 1` fails at turn 16, which removes a switch and an edge port from a network of 21,790 routes and 949 filters.
The search looks at 153,000 cubes in 8 s, with no sweep and no walk, and gives up. The answer is `unknown`, with the same black hole that makes the checker say `unsafe`.
That is no wrong verdict, but the comparison counts it as a failure. It isn't mended, and its shrinking was stopped after a quarter of an hour.
Seed 408435297400566 of `--around kept --verdicts-only`, with b0f249e1's cases, also gives up, with mixed settings and on a step that is safe. It wasn't looked into.

### Five more planted bugs

| way | tried | caught |
|---|---|---|
| `hunt.rs` from the kept cases, 20 s each | 63 | `respelled-across-shelves` (a lost mark), `passes-over-edit` (a loss taken as expected) |
| A case written by hand from the guard's argument | 24 | `hairpin-edit` and `remarks-class` (each a false `safe`), `tunnel-apart` (a fault that an audit missed) |
| `hunt.rs` from those 24, 10 s each | 27 | No others |

Their cases are kept, which leaves 58 of the list above. In most of the handwritten cases the intended finding arose, and the engine found it with the guard off too.
That suggests that guards overlap, but shows none to be needless, so none was deleted. `hunt.rs` runs no audits, so it can't catch an audit's guard. The generators are unchanged.

### The soak, and another false `safe`

| commit | steps | failures |
|---|---|---|
| b0f249e1 | 18.1 million | The two steps that are too complex |
| bc37e596, the frozen engine | 76.7 million | One lost mark, which makes a false `safe` |
| With that mended | 0.3 million | None |

**So the aim of 50 million steps with no find still isn't met.** Of the 76.7 million, 98% were variations with no audits and one set-up each: six extra runs of those went beside `soak.sh`.

The recheck found the lost mark, at seed 52564361508361. A class leaves the null routes around it to the marks of an outer exit. One step removed that exit, and gave
the class a rule at the same switch that is no end. Each half hid the other, so the class wasn't checked again. We made a false `safe` of it by hand, `exit-goes-behind-a-longer-route`.
With 140 more switches it shows with the default settings, since the aggregate is then too large to be proved afresh at once.

Now every class inside is checked again when an end goes, and not only if that end had followers. The cost wasn't measured.
`follower-goes-with-its-exit` had the same cause, and its mend was too narrow.

## The sixth session

### That mend was right, but dear

It had every class inside a withdrawn end checked again, even those that a longer route had long hidden that end from. We withdrew routes one at a time from networks
at a twentieth of full size, and counted the classes whose ends were compared:

| steps | before the mend | af0e60e1 | now |
|---|---|---|---|
| `larkspur`: 64 default routes that are ends | 64 | 897,080 | 64 |
| `larkspur`: 100 aggregates that are ends | 100 | 65,531 | 100 |
| `larkspur`: 100 aggregates that relay | 2,772 | 2,772 | 2,772 |
| `larkspur`: a wave of 80,000 changes | 2,694 | 2,850 | 2,693 |
| `mesh`: 8 default routes that are ends | 95,141 | 114,896 | 9 |
| `mesh`: a wave of 80,000 changes | 796 | 1,124 | 796 |

The worst withdrawal held up the engine for 107 ms on a busy machine, and now takes 0.3 ms. The waves would never have shown it. On `mesh`, the narrower mend of
`follower-goes-with-its-exit` had the same cost.

Both had mended the wrong half. A member that comes between a class and an outer end already has that class checked. But it asked whether there *is* such an end,
and shorter prefixes are checked first, so the end had gone by then. It now also counts the ends that have gone since the classes were last checked, and both earlier mends are out.

### Its siblings

The check of a class reads only the ends that no member hides from it. At one switch, a step can change those in these ways:

| the end | the member between | who has the class checked |
|---|---|---|
| Comes, goes or changes | None afterwards, or a follower | The end's layer |
| Comes, goes or changes | Hides it before and after | Nobody needs to |
| Is there before or after | Comes or goes, as a route, a placeholder or a filter | The member. `exit-goes-behind-a-longer-route` |
| Is there before or after | Begins or ceases to follow, by its route, its group or an edit | The member. `exit-goes-as-its-follower-turns` |
| Any | Becomes an end, or ceases to be one | The member, as any end does |

`--nested` adds such steps to any generator's cases. With the bug put back, `--around kept --verdicts-only --nested` loses a mark 8 times in 523,000 steps, where the soak had needed 77 million for one.

### Fifty million steps with no find

| commit | steps | failures |
|---|---|---|
| b8f31e09, with the dear mend | 5.0 million | None |
| The new mend, before it landed | 9.7 million | None |
| 71fc3c57, the new mend | 50.7 million | None |

That meets the aim, in an hour on ten shared cores. Of the 50.7 million, 94% were variations with no audits and one set-up each, and 35% had `--nested`. Only 0.7 million ran without `--verdicts-only`.
Mirrors and audits changed after 71fc3c57.

It is weak evidence: the last find took 77 million steps, and a generator that was aimed at it needed 65,000. So a new shape of step is worth more than a longer soak.

### And then another lost mark

The frozen engine, 0c7cfc47, ran 44.4 million steps with no wrong verdict. In its last minute the recheck failed, at seed 8405972200038 of `--rollouts --verdicts-only --longer 6`.
b8f31e09 has that fault too, so the 50 million steps had missed it.

A layer with over 256 uneven forks gives up its colours, and has one mark for all of them. Any filter that is checked meanwhile passes as even. When the layer was proved afresh
and kept its colours, that mark went, but only the filters beside its labels were checked again. Now all that overlap it are. The case is `colours-come-back`.

It could hide an inconsistency, though we made no wrong verdict of it in three tries by hand. Variations of such cases lost the mark 105 times in 55,000 steps before the mend,
and never in 428,000 after it. The mended engine has had no long soak.

## The 58 planted bugs that were left

[`results.txt`](../experiments/planted-bugs/results.txt) now says for each of the 234 guards what catches its bug. `plant.py cases` checks that, in one build and a few minutes of one core.
That is too dear for CI, which only checks that each pattern still matches. One hadn't since the session before, and that had stopped the whole build of planted bugs.

| of the 58 | how |
|---|---|
| 4 | Cases that had been kept since. `audit-route-denies` is caught only in that its case never ends |
| 20 | New cases, written by hand from the guard's argument |
| 3 | New cases from `hunt.rs`, which now also runs audits and checks the claims |
| 1 | A test with an unmodelled rule, which cases can't hold |
| 30 | An argument that another guard covers it. So does `tunnel-unproved`, which wasn't among the 58 |

The arguments are a model's, by reading, and no second reader has checked them. A hunt of 20 s for each found nothing, which is weak evidence. No guard was deleted.
Two pairs cover each other, and no case fails with both of a pair off: `dead-end-changed-rewrites` with `dead-end-far-rewrites`, and `sidestep-preimage` with `sidestep-rewriters`.

None of the new cases showed a wrong verdict with the guards in.
