# Sweeps without budgets: a test, and a second reading

A model tester wrote this. It compared a development build of 0.9.0-dev with the release build of 0.8.0, once each, on four cores of a very busy machine.

## Late pages

The network is `gen larkspur --scale 0.05 --seconds 20 --rate 500 --faults 0`, with one verifier and `--after 2s`. `pod38-rack3` first got an IPv4 default route, which the base lacks.
Each stage then null-routed two hosts of another rack. A verdict shows one. The other is under a waiver of 2 s, so only an audit does.

| stage | verdict's page, 0.8.0 | now | audit, 0.8.0 | now |
|---|---|---|---|---|
| A rack's uplinks are shut, with a blanket `expect` | 3 s | 4 s | No page in 130 s | The same |
| Then the wave | 4 s | 5 s | No page in 130 s. `faults` unanswered after 200 s | No page in 130 s. `faults` unanswered after 189 s |
| In a fresh cluster, one host port is shut, with a blanket `expect` | Not run | 5 s | `faults` took 95 s, and 76 s of processor time, with no mistakes made | No page in 130 s |
| Then a route of that rack flaps 100 times | Not run | 7 s | Not run | No page in 130 s. `faults` unanswered after 196 s, and over 200 s of processor time since the shut |

Verdicts' pages are prompt. **One shut host port holds up audits for minutes,** probably longer than in 0.8.0, though the builds and scenes differ. It is open, and in the known issues.
One stack had the sweep in `Replay::with_a_fault`, which searches all that the `expect` covers three times. For a port that is every destination, and this base has faults for all of them.

No sweep was seen to end after a shut, so the flaps' own cost is unknown. So is whether that rack's alert for its shut port, which fired after the flaps, would have ended.
The 24 older scripts about pages pass, on a build without the last fixes of severities.

## The judge

| case | ruling |
|---|---|
| 16023 | Justified. Step 20 has no `expect`, and makes every denied source inconsistent. Step 21 ends that for the only one that was judged. A second source adds demands, and leaves the draws alone |
| 920841 | The warning is right: a translation to a dead target is made with no `expect`, for an address that no switch had. The judge now allows a warning, and no more, in just that case. The seed is a test, which failed before |
| A finding that returns | Stricter: it may be silent only during a mistake of its own kind |
| Three mixes with tiny budgets | Justified: without budgets they equal two that remain. Both leniencies went, and an unsure sweep now fails |
| The `known_issue_` seeds | Stricter. Those that were starved keep their histories |

## Other tests

These were read, and none was loosened.

| test | ruling |
|---|---|
| `unsure.rs`, deleted | Justified: it demanded a guess. `budgets` has its 150 flaps, with translations for tunnels, and `lapses` its 15 minutes |
| `budgets` | Justified: the same scenes with no budget. One now forbids the warning that it had demanded |
| `leader.rs` lists blind switches only at times | Stricter: it follows the node's condition |
| Those that `alerts` made strict again | Not read again |
| `knobs`: `it_is_firm_on_a_router_that_no_flow_goes_round` | Justified by [the design's stated price](../../stateful-rules.md). Its former scene, a symmetric pair, is now a needless `unknown` that no test has |
| `knobs`: `ecmp_in_another_table…` | As strict. With no second spine, only the ECMP can bring its doubt |
