# The difference between two dumps is one step

`import before/ after/` wrote its changes in the order of the switches' names. Where two switches swap a route, the first line alone makes a loop, so `check` said `unsafe` of a state that never stood.

| option | result |
|---|---|
| Tell users to pass `--atomic` | The default stays wrong, and three folders are two steps |
| Write a safe order, as `plan` does | It is another guess, and there may be none |
| One line with all the switches' changes | Programs that read or send a line for each switch break |
| A mark in `meta` | The contract says that `meta` is never judged |
| **A field `step`, which is no part of the stored change** | `check` and `submit` judge its lines together. `--order` leaves it out |

The steps were first counted from 1. A test that joins the files of three imports then merged their steps, so the number is now a digest of the changes.

## Recording it

At first only the gate gave several switches' changes one position. A plain `submit` offered it each step, and fell back to single lines if that didn't pass. A second reader
replaced this, since the cuts between those lines could have a loop that never stood, and page.

| option | result |
|---|---|
| The gateway gathers a step's lines from any stream | On paper: a stream doesn't say where a step ends. A sender that waits for each verdict would hang, and a resend may have only some lines |
| The step goes through the gate, marked as ungated | On paper: it would be held and withdrawn like a proposal, and a refusal wouldn't make its switches blind |
| **The leader places it itself, or refuses every line as a report** | About 70 lines. It is never held, so there is no state to hand to the next leader |

A line with a `step` in any other stream of reports is refused. That costs each streamed line one search for `"step"`, which wasn't timed.
