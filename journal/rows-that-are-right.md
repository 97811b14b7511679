# Known issues that are no wrong answer, or have no fix

A model reviewer ruled on these rows of 0.8.0's known issues, and a model developer checked each ruling against the code. One was wrong, and is mended.

## Beside a blind switch

**"A failure on a path of known switches is new, and so `unsafe`."** The witness is a true path through switches whose tables are known, and the change makes it so. The blind switch may already have given that header the same finding by another way,
and then it wouldn't be new. But the gate's promise is that a change passes only if it is safe whatever that switch has. It isn't for the last tables reported, so it is turned down either way, and `unsafe` with a true witness says more than `unknown`. **Not a wrong answer.**

**"An `expect` speaks of a packet as it comes to the change, and the blind switch doesn't translate an intent's addresses."** An unseen rule can turn any header into any other. Two networks, with and without such a rule, have sent the same reports.
To doubt it, every header that the change touches must count as every header at the entries. Then no `expect` short of a blanket covers anything, and every change bears on every intent, for as long as any switch is blind. That is a shut gate, and no answer. **No fix.**

## A fault's history past 10,000 open faults

The ruling was that the list then says that it is incomplete. It does: `faults --quick` ends with that line, `status` has `faults_may_be_missing`, and a full `faults` gives the others the date "at or before" its cut.

But it missed what follows. When a repair made room, a fault that had been left out was opened **at that repair**, with a firm date, and took that step's `expect`. It now opens "at or before" it.
The test is in `faults/src/register.rs`. With that, the bound costs only precision, and says so.

## A keyed retry with no `recorded`

A retry from before the retained history is refused, with no `recorded`. `false` would be untrue if the first try was recorded, and `true` tells the sender to install a change that may have been undone since.
The manual says so. The testers' promise G4 allowed it only for `held` and `deadline`, and now reads: "`recorded` is absent only if the change is undecided (`held` or `deadline`), or if it is a retry from before the retained history."
[The recorder's checker](finds/record9/recorder/check.py) allows just that refusal, and only in runs with a short retention. The promise check keeps all history, so it still demands `recorded` of every final answer. **Not a wrong answer.**

## One `status` inside a split

`redundant` was false while a split's new replicas were being built, which is true of that moment. The promise is that redundancy comes back within two minutes, and the recorder looked once. It now polls for that long, as the promise check always did. **Not a wrong answer.**
