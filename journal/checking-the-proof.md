# Checking the proof and the core

This is of [the engine's successor](one-engine.md), as it stands once that is joined to the cluster again.

The proof and the core agreed with the from-scratch checker on about a million random steps. That said little: most random networks are so
broken that the proof clears nothing, and few have two filters of one match, or two switches with one ACL.

## What was tried

| way | wrong verdicts found |
|---|---|
| `--rollouts`: jobs on a small network that works, a few kinds in each case | 12, and a panic, in about 8 million steps |
| the older generators, for 700,000 more steps | 1, with `--tenants` |
| reading the upkeep, above all for steps that change several switches | 1 shown by a case written by hand, and 3 mended with no case |
| `--waves`: the proof against the core alone, on generated networks | 0 |

The cases are in `crates/compare/tests/cases`. They are of three sorts.

- **A switch without U-turns** (4). Each argument had taken "leads back" to imply a cycle. It doesn't where the neighbour has two states: a bound
  filter, an entry's permit, or a packet that was rewritten.
- **A bounded search leaves a rule to "its own suspect", and there is none** (3): a route that only decapsulates, a rewrite out of the step's
  reach, and a closed flow that runs into a wider one. Any new shortcut of this form deserves a second look.
- **A mark is missing or stale** (7): an exit's ACL where a packet doesn't pass it or the switch is no exit, a deny that leaves the fence, a
  shadowed hop's depth, a list that a permit hides on its first link, an entry's filter that forks, and a model that is handed over halfway through a step.

All five set-ups cost 1.3 ms a step. Most failures showed with the default settings, so `--verdicts-only` gives each network just one, which is 2.5 times as quick.

## Planted bugs

Each of 24 guards was dropped in turn, and `--rollouts --no-rewrites --verdicts-only` was given one core for half a minute, or about 50,000 steps.
Ten got through. So most cases now have a theme (zones, flows, ends or prefixes), with jobs that aim at it, and that found five more.

| guard dropped | steps to find it | with themes |
|---|---|---|
| a zone's heir has no marks | 11,000 | |
| a deny whose permit goes leaves the fence | 5,000 | |
| a new deny is crossed with the flows' ends | 8,000 | |
| followers are checked against new labels | 11,000 | |
| a layer's filter stays under the layers around | 7,000 | |
| a wider route has its ghosts checked | 7,000 | |
| a lowered switch's longer routes are checked | 2,500 | |
| a flow's lost exit counts as a delivery taken | 1,900 | |
| a changed ACL is not steady | 2,600 | |
| a state of another colour has its neighbours watched | 19,000 | |
| an argument that rests on a path is tried inside the fence | 14,000 | |
| narrower permits may open a denied port | 1,100 | |
| a permit breaches a layer's filter | 1,300 | |
| an exit's edit has its classes checked | 4,100 | |
| no two opaque colours are equal | missed | 4,800 |
| tied closed flows are ranked | missed | 19,000 |
| a swapped hop is no deeper | missed | 2,900 |
| a new end is held against the layers inside | missed | 31,000 |
| a touched site is never hidden | missed | 100 |
| an exit's colour needs one zone on all its links | missed | missed |
| a new link has its far end watched | missed | missed |
| a closed filter breaks "avoids" | missed | missed |
| a layer that keeps clear has no steering filter | missed | missed |
| beyond such layers, filters are looked at | missed | missed |

The first of the five may do no harm, since new links join their switch's zone. The last two are in `drop_those_that_keep_clear`, which the
search backward from the sites now seldom leaves anything to.

The core's limits on work were constants that no small network passed, so one branch of each was never compared. They now fall with `fewest_broad`.

## After the later shortcuts

Another 3.9 million steps agreed, on most of the generators. 580,000 of them had audits and intents too. They found nothing, yet three answers
were wrong. All three are mended, and 1.4 million of those steps came after the last fix.

| case | what was wrong | found by |
|---|---|---|
| `audit-way-meets-itself` | An audit's witness of a loss looped, since the ways to its seed and from it shared a node | an earlier run, `--from 500314` |
| `rewrite-sets-what-is-there` | A missed finding. `Graph::move_to` kept the hop of a route that set a field to the last cube's only value | reading |
| `rewrite-enters-the-fence` | A missed finding. Fenced denies were passed over if the graph's last packet had only changed its VRF | reading |

The generators seem seldom to make a route set a field to a value that filters match. A script does little else, on 3 to 6 switches with two
values for each field. It caught the unmended engine three times in 9,500 steps, and the mended one never in 143,000. It is now `hopcheck-compare --dense`.
Reading `apart.rs` in both crates, `sites.rs`, `leaks.rs`, twin links, `only_narrows` and `merge_those_of_broken_switches` showed no fault.

## Open

The audit with DSCP marks has since been mended. [Later finds](exactness.md) have a page of their own.

`--waves 0 --changes 150 --from 213 --seeds 1` ends with 470 marks where a fresh proof has 82. The extra ones say that the exits of anycast
classes differ. They cost only time, and their cause isn't known. In 23 other waves the kept proofs had 2% more marks and 1% more ghosts in all.

**An audit misses a black hole at a switch that marks DSCP on entry.** `--marks --seeds 1 --from 5092` shows it, and so do 50372 and 50408.
`proof/src/standing/markers.rs` is suspected, and two tries at it failed. Shrunk:

```
network {"vrfs":["default"],"switches":[{"name":"s0"},{"name":"s1","transit":true,"edge_ports":["h0"]}],"links":[]}
base {"switch":"s0","ops":[{"op":"set_route","dst":"224.0.0.0/3","action":"deliver"}]}
base {"switch":"s1","ops":[{"op":"set_route","dst":"0.0.0.0/0","action":{"ports":[]}}]}
base {"switch":"s1","ops":[{"op":"set_filter","id":"mark","priority":9223372036854775807,"ports":["h0"],"match":{"dst":"0.0.0.0/0"},"action":{"set":{"dscp":46}}}]}
```

At `--tenants --from 96 --seeds 1`, an audit with no proof once missed a cycle. That wasn't run again after audits were rewritten.

## Tests that changed with the engine

Nobody but their authors has checked these.

| test | change | reason |
|---|---|---|
| engine/tests/limits.rs `a_pathological_list_is_cut_off_and_harms_no_later_change` | Runs with `search_limit: 10_000_000` instead of the default. Assertions and workload are unchanged | The old default (`work_limit`, 4 million BDD steps) ran out in a second. The new default (1e9) takes about 130 s to run out in a test build (extrapolated from 1.3 s for 1e7), and can't be lowered much: seed 9 of `compare --large` has a step that needs over 3e7. So **the default's cut-off is no longer tested, and such a step holds a shard that long**. The hang itself was a real bug (75 million suspects in `Sifter::split`), fixed by `Limits::crossings` |
| engine/tests/limits.rs `an_audit_gets_through_ordinary_lists_that_pass_the_work_limit_together` | Dropped `assert!(hits.audited_in_halves > 0)` | The audit by classes and its counter are deleted. The causes and the empty `too_complex` are still asserted. Its `work_limit` no longer bears on it |
| compare/tests/engine.rs `random_networks_..._reach_every_shortcut` | Text unchanged. `never_reached()` no longer includes `audited_in_halves` | The same deleted counter |
| hopcheck/tests/cli/faults.rs `an_audit_that_is_too_complex_is_unknown_in_files_and_on_a_cluster` | Same tables. It now asserts exit 0 without intents, then adds a `reach` intent and asserts the same exit 3 and message, in files and on a cluster | The new audit decides these lists (no fault, which is right: they differ only on protocol 255, which both deliver). The intent still needs the BDD. **No test now runs the core's audit past `search_limit` through the CLI** |
| compare/tests/cases/audit-way-meets-itself.txt | Gained one turn, a route for an unrelated prefix | It had none, and `cases.rs` refuses a case without turns. Not rechecked against the bug that it records |
