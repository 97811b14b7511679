# Unmodelled rules and shard cuts

`check` and a cluster gave different results on about 1 change in 2,000 of random networks with unmodelled rules. One said `unknown`,
and the other `safe` or `unsafe`.

## The cause

A shard holds only the filters and rewrites that bear on its range. The doubt asked questions of the whole engine: whether a switch
has any filter that forwards, whether there is any rewrite, and what any of the step's filters match. Each answer depended on the cuts.
It now asks only about the rules that match the header.

To measure it, one engine and several judged the same random cases, each with two unmodelled rules. After the change:

| cases, 4,000 each | with a difference | which |
|---|---|---|
| No rewrites or intents | 0 | A test keeps it so, and fails on the old code |
| Intents | 8 | All `unsafe` against `unknown` |
| Rewrites in every network | 474 | `unknown` against `safe` or `unsafe` |

The last row was measured before [overlays](../docs/tunnels.md) were judged by what the changed switch handles.

## Rewrites and intents

| cause | now |
|---|---|
| All of a class with a rewrite was doubted, once any rewrite in the engine led into a rule's match | A doubt goes by the outermost header at each state, and by the one that a rewrite sends out |
| Every rewrite counted as altered once a step touched the target of any | A packet is altered only at a changed switch, by the rules for its outermost header there |
| Of an intent, or a path with a rewrite, only the witness at hand was weighed | Both get a search for a firm one |
| Past eight changed states, every fault downstream counted as a gain, and shards have different numbers of states | Each state is compared on its own. This was found by reading |
| An edit counted at a switch whose group changed in the same step, but only in shards that use the group | It counts in all. A soak found it, in 1 of 12,000 cases |

A rule may send a rewritten packet anywhere, so once one meets a rule, it may be in any state with those headers.

## False alarms

A firm witness shows that a fault stands, but not that it is new. An entry's finding now counts only if none of the entry's paths met
a rule before the step, or for `cuts off`, if a firm one was delivered. A finding that names a switch counts if no state of that switch could have
had it. So a null route on one spine is still `unsafe` while the other spine has a rule for everything. A step that removes a rule is weighed against it too.

## Figures

Seeds from 0, with 30 steps a case. The shards' columns have two rules in each case. For the alarms, a real filter took the place of one rule.

| cases | with a difference, before | after | `unknown`, before | after | false alarms, before | after |
|---|---|---|---|---|---|---|
| 4,000 with no rewrites or intents | 0 | 0 | 34% | 35% | 50 of 16,823 | 0 |
| 4,000, a quarter with intents | 20 | 0 | 34% | 35% | 83 of 17,943 | 0 |
| 4,000 with rewrites | 580 | 0 | 46% | 28% | 47 of 21,333 | 0 |
| 1,000 with tenants | 108 | 0 | 46% | 26% | 5 of 4,460 | 0 |

## What it costs

`experiments/other-shapes`, with one rule added to the base, on a busy machine. A coarse doubt was quick because it said `unknown` at the first class.

| slowest of 1,000 changes | before | at first | now |
|---|---|---|---|
| 320 switches with tunnels, and a rule for everything on a spine | 19 ms | 5 s | 33 ms |
| The same, with a rule for one TCP port | 0.3 s | 1.3 s | 0.9 s |
| 1,280 switches without tunnels, and a rule for everything on a spine | 0.3 s | 3.4 s | 3.1 s |

The first row was cured by passing over tunnels whose ends a step leaves alone. The last is a broad fault whose findings may all have
stood before, so that the search goes on from class to class. That would take hours on `larkspur`.

| option | |
|---|---|
| No limit | The same result on every cut, but a shard could stall for hours where it used to answer at once |
| Say `too_complex` at a limit | It would hide the step's firm witnesses of other kinds |
| Stop at a limit, and leave the kind suspected | Chosen. It is a million visits to switches, and the only place that the cuts still matter, with the limit on symbolic work |

## What remains

- The search through classes that have no firm finding at all has no limit, nor has the look for a hidden finding. Neither uses the charts.
- When stale switches or close changes are weighed, only an intent's first witness is tried, and it must avoid unmodelled rules to its end.
- The real rule of the tests only forwards, delivers or drops. One that rewrites is outside the claim.

## Reference

The details that the manual leaves out, as of 413c3f24.

### Limits on work

The result doesn't depend on how a cluster splits the addresses into shards, with two limits on work. A [class](../docs/glossary.md#the-network) of destinations that is too complex to weigh counts as doubtful.
And a shard stops looking for a fault that is surely new after a million classes with doubtful ones, divided by the number of switches,
which takes a few seconds. Past either limit, one split may say `unknown` where another has a result. All of it counts against the step's [budget](../docs/engine.md#the-budget).

A broad change is slow if many of the classes that a rule matches are rewritten, or are named by an intent with `to` or `via`, since each of
those is looked at on its own.
