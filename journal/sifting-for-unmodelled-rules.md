# Sifting the classes that may bear on an unmodelled rule

This is of [the engine's successor](one-engine.md), as it stands once that is joined to the cluster again.

**Problem.** `hidden.rs` weighed every class that both a step and a rule match, with the symbolic walk. Beside a rule for TCP 179 to
any destination that is every class of a broad step. Every alarm was weighed too, even if no rule matched its header.

**Choice.** The walk still decides, so the results are the same. Three cheap sieves say which classes it is shown.

| a class can be in doubt if | sieve |
|---|---|
| an altered packet goes on to the rule | `leads.rs`. The last hop is a neighbour's, so only the users of its actions towards the rule's switch are listed. Each gets a search over switches, from both ends |
| a changed state ends it otherwise | `Proof::moving_ends`, with quiet marks too, and then `Core::any_gain`, which argues about a cube as the search for findings does |
| an intent tells its paths apart | the intent's match |

Rewritten classes, edits, and port changes at the rule's own switch still go class by class. A test holds the sieves against the
walk over every class.

**What that test found.** The proof is about packets that come from somewhere, and this question is about every state.

- A state that nothing leads to has no mark if it lacks a route, or has no port but its arrival. Such steps get an unbounded search.
- A leak is even for the states that are reached, and need not be for the others.
- A port that leads nowhere is a new dead end for an entry that was already stuck, which "gains an end" missed.

**Numbers.** `larkspur` at scale 0.1, one second of the wave with no faults, on a busy machine. These are from before the last fixes.

| | no rule | `--incident unmodelled` |
|---|---|---|
| narrow route that is safe, median | 12 us | 23 us |
| narrow route that is unknown, median | | 1.2 ms |
| longest broad change | 14 ms | 221 ms |
| cores | 0.45 | 4.15 |

The broad ones all ended `unknown`, and `any_gain` ran before `leads`. That order has since been turned round, and not measured again.
For a narrow `unknown` the likely cost is the walk that confirms it. Letting the core decide where a rule has no hook would spare that.

**Idleness** had the first of those gaps too, which `apply_and_is_idle` showed, and now uses the same test. A step that meets a mark is
never idle, unless it only swaps parallel links between switches with no filters. That is narrow: beside a standing fault, other harmless
steps count as stirring, and cost rewinds more.
