# Reopened ports, and untimed changes that wait

A model tested both fixes, and had written neither.

## Finds

Each needs an import, a port that was dumped as shut and is opened with no agent, and no route for its subnet. All are mended.

| what happened | test |
|---|---|
| An audit was clean while an intent was broken, or firmly listed a loop or a black hole that the subnet's route ends. So in 0.8.0 | cli `side_effects::an_audit_is_incomplete_…` |
| That loop or black hole paged as critical, after an `unknown` verdict. It paged in 0.8.0 too | cli `side_effects::and_a_warning_takes_the_place_…` |
| A late report had such a step judged again without the subnet, which gave a firm late finding. So did the audit that stands in for a rewind | rewind `reopenings` |

An alert that fired before the opening goes on until the route is set. The warning says which.

## What held

- Random shuts, openings, `unshut` premises and routes on two imported dual-stack routers, against `check` in the true order: 315 timed reports, about half of them late. The third find was the only wrong answer.
- The same untimed, in four runs of 24 changes. `show` at each position had the premises of a model in the script. Dry runs agreed with `check`, also after all nodes were killed, and after a backup and a restore wherever no blind spot stood in the way.
- 2,606 untimed changes by `submit`, through paused and killed leaders, beside timed changes of other prefixes. Each had the from-scratch checker's verdict for its cut, and there was no late line, as in 0.8.0.
- `waited_us` dates a report and an atomic step back, and never a gated change. A negative or fractional one is refused, and the largest does no harm.

Real packets were sent only by the repository's tests and the earlier tester's script.
`reopenings::a_reopening_puts_only_what_follows_it_in_doubt` still passes without the allowances for a shut's second key in `gather.rs` and `net.rs`, so those have no test of their own.

## Altered tests

| test | ruling |
|---|---|
| cli `agent::cut_off::a_multipath_route_…` | As strict. It still needs the agent's rule, and the trace with it |
| cli `agent::random::operations` | Justified. It leaves out only the two new premises, which no agent writes |
| The dumps of cli `agent::nodes` and feeds `sequences` | Justified. `sequences` always set `keep_addr_on_down`, and the import now has to be told |
| model `formats` | Stricter |
| hand14's script, now cli `agent::reopenings` | As strict, with real pings. Its shut is no longer gated |
| truth `spans::a_held_change_keeps_its_date_…` | Stricter: the old seed and time, 599 more, and silent misses too |
| The truth harness gives a resent change's wait | Justified, since gateways do. Its waits are exact, so it says nothing of how they are measured |
