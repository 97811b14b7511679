# Installs, before 0.9.0

A model tester that wrote none of this code tried debug builds of main, beside a release build of 0.8.0.

## Finds

### 1. A proposal by 0.8.0's command is `safe`, and real packets loop (mended)

Run `earlier-proposal-loops-but-is-safe.py`. No agent runs, and `agent --propose` deletes a rule that keeps packets from a loop. Each release alone says `unsafe`.

The cluster writes a port's premise with the new field `state`, even one that 0.8.0 imported. 0.8.0 can't parse that line of the switch's tables, and its `routeless_tables` passes over it.
So it takes the switch to have no filters, and deletes none. If an agent runs, it fails instead, and says wrongly that a change is pending. Its `show` fails with "unknown field".

An excerpt of the tables now has its premises on lines of their own, and the script's proposal is `unknown`. Today's command proposes nothing on tables with a line that it can't parse.
Splitting the lines of whole tables too was tried first. It altered what `show` prints, which the test of stored data caught.

### 2. Controllers that don't pause are gated again more often (open)

A test bounded that at 1.5 times for each install, and the bound was removed. The table has that test's scene.

| build | seeds | gated again for each install | sets of 8 seeds at 1.5 or more |
|---|---|---|---|
| 0.8.0 | 96 | 1.38 | 3 of 12 |
| Main | 96 | 1.55 | 6 of 12 |
| Main, with a gated verdict told at its step's commit, and one entry of verdicts under way, as in 0.8.0 | 96 | 1.35 | 4 of 12 |
| Main, with the states of installs and the entry that answers wait for made one | 96 | 1.39 | 4 of 12, the test's own among them |
| Main, with the verdicts proposed ahead of those two | 48 | 1.63 | 6 of 6 |
| Main, on a simulated log whose waiting entries share a sync | 48 | 0.62 | none |

The undo's verdict plays no part, since these controllers wait only for its commit. The gated change's verdict does: it is now an entry behind its step's, and the simulated log stalls at each entry by itself.
Until a sender hears its verdict, waits and undoes, the gate records others behind its change, and those are set back in turn. The real log is meant to give both entries one sync. The ratio wasn't measured on it.

To merge two entries mends the mean but not the test, so that was left out. The real mend is for the gate to hold a change that overlaps one which has been set back.

### 3. With 0.8.0's command, a lineage doesn't imply `will_confirm`

The command implies it, and not the cluster. So the recipe is safe from a job's death only once its command is upgraded. That is as it was in 0.8.0.

## Altered tests

| test | ruling |
|---|---|
| `racing_controllers_that_wait…`, and `fewer_are_gated_again…` | **Loosened.** A pause is another workload, and its bound of 1.0 is far above its 0.40. The old bound is back as an expected failure, over six sets of seeds so that luck can't pass it. The floor of 880 installs is near: it has 914 |
| `may_be_lost` in random.rs | **Loosened, and strict again.** A refusal in place of an unjudged `clear` is right. But 2 long and 32 short runs could end early, and none does. At the usual number of seeds none now may |
| Its exemption of changes of two rules | New seeds of a new test, but too wide. It now holds only if the inverse that can't be undone has two operations itself |
| evidence.rs and pending.rs, by reading | As strict, or stricter. The pause in `nor_is_it_if_a_gated_change…` follows from the 250 ms for a first wait, and the deleted test of old agents from a listed break |
| The gate's and the agent's unit tests | Not read |

## What held

- Senders that stop after `submit`, `wait`, `confirm` or either sort of `undo`, with both releases' commands, and with the leader killed: what is overdue, and what those behind are told.
- Two changes of two rules that share one, at six pairs of stages, undone in both orders: the record ends as tables do that install only what is `clear`.
- 0.8.0's Python tests of installs and of the proxy, with its client and its proxy: 18 passed, and 2 were skipped.
- Four older scripts with 0.8.0's proxy, and three with its agent. In another, that agent's correction pages, as the changelog says.
