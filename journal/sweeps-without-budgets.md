# Sweeps without budgets

A model developer wrote this. It replaces what [what an `expect` excuses](what-an-expect-excuses.md) and [a header is owed until it is delivered](a-header-is-owed-until-it-is-delivered.md) say of budgets.

## The problem

Past a number of visits, a sweep guessed: it owed whole addresses, took a safe verdict's word for an excuse, or made excuses from audits. Four rows of the known issues came from that.
Two were known only by reading. `paging/budgets.rs` now has a scene for each sort, and four of those failed with the default budgets.

## Options

| option | outcome |
|---|---|
| Queue the destinations past the budget, with their position | Not built. Queued destinations can neither page nor be silent, so for them it is a late sweep. It needs the debts, verdicts, waivers and retractions of each position. And a drained leaf's excuse is for every destination, so all would be queued |
| Walk every class from all starts at every step | Exact, but by estimate a drain takes 20 minutes at full size, and 10,000 withdrawals behind it an hour or more |
| No budget, and shortcuts that give the same answer | Chosen. One path is left, so the judge's histories run the code that large networks do |

A queue would still keep one slow destination from holding up the others' alerts. That is the next step if sweeps prove too late.

## The shortcuts

| what is spared | why the answer is the same |
|---|---|
| Classes that have no fault at the sweep's end get no excuse | It would have ended |
| Intents, at a step whose verdict breaks none | All their findings count, so the verdict is complete |
| A switch with no live link, at other switches' steps | Nothing comes to it, and nothing leaves it |
| All starts but those upstream of the sites | No other start has a finding there. A dead end, or a new cause that others could come to, takes the full walk |
| A step that leads nothing new to an excused site, alters no delivery and ends no mistake | It can only overlap an excuse, and a lapse already has that one |
| Reviews between such steps | No mistake has ended |
| Debts of a destination whose own switch is unaltered, and gets all that it admits | Whatever was delivered since the last sweep is delivered now |

The engine's own limit on work now counts only classes that are too complex. For those a sweep owes what rules and verdicts show, keeps excuses unless the step is an alarm, and raises `HopcheckUnchecked`.

## What failed

- **Seed 30515 had nothing to do with budgets.** An heir began a second lapse in the middle of a mistake, which then kept a third from being made.
- A new lapse kept the excuses of all kinds, so a loop came back silently during a black hole (100098, 100089).
- Wrong guess: that a step which only takes paths away can't alter an excuse. An entry that is cut off is put down to its unexcused causes, and the excused one inherits it when those go.
- Wrong guess: that withdrawals behind a drain are safe steps. The leaf still delivers to its own hosts, so each is an alarm. With a review before each they took 36 s.

## Results

The judge no longer allows anything for a budget, and fails if a sweep is unsure. It ran 3,600 fresh histories before the last shortcut: seeds 200,000 to 201,999 and 300,000 to 301,599, in four mixes.
None had a needless page. Three were silent (200194, 300074, 300538). In those the sweep lists the fault and no alert names it, and they fail without this change too.

These are the verifier's processor seconds, from one run each of development builds on a very busy machine. `experiments/sweep-costs/drains.py` has 304 switches and 3,000 prefixes, and each figure includes a `faults`.

| stage | with budgets | without |
|---|---|---|
| A leaf is drained, with an `expect` | 20.1 | 16.9 |
| It loses its routes | 1.0 | 0.8 |
| All withdraw its prefixes | 4.7 | 2.3 |
| A wave of 5,900 changes | 0.9 | 0.8 |
| 50 links flap | 3.7 | 1.4 |
| 50 expected flaps of host ports | Stopped after two minutes | 27.0 |
| A second drain | Not run | 18.0 |

**Debts cost three times as much.** On `larkspur` at `--scale 0.02`, the sweep after a wave of 40,000 changes took 183 s, where the entry on debts has 59 s with budgets. Before the last shortcut it was stopped unfinished after more than 277 s.
The samples were in `apply_ending`, which builds the ACLs' sets anew for each step. It lists five lost destinations, as 0.8.0 did. With budgets it listed six.

Nothing was measured at full size. By reading, an expected step still walks each class from all starts if it breaks an intent, or brings a cause on a switch that has a live link.
