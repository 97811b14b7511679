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

## What remains

These causes come from reading the code. None of the fixes was built.

- For an intent, or a path with a rewrite, only the witness at hand is weighed, and more shards have more witnesses. Doubting every
  witness whose header matches a rule would turn real faults into `unknown`. It needs a search for a firm one.
- `mask` doubts all of a class that has a rewrite, once any rewrite in the engine leads into the rule's match. It should go by the
  outermost header at each vertex.
- Every rewrite counts as altered once a step touches the target of any.
