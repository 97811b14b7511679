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

Only the gate gives several switches' changes one position. So a plain `submit` offers a step to it first, and falls back to single lines, with a warning, if it doesn't pass.
Those lines' verdicts are true of their cuts, but all cuts but the last are guesses. To mend that, the log must take a step of reports with no gate. That wasn't built, since the gate was being rewritten.
