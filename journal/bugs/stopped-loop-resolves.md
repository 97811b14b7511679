# Three more ways in which a null route ended the page for a loop, and a waiver that retired too much

- **Found by** the model tester `oncall`. Each time an alert was resolved for good, with a prefix lost everywhere.

| script | cause | fix | test in `tests/tracking/paging` |
|---|---|---|---|
| `flap-then-null-route-resolves` | The loss was left to any later verdict with its header, also a dead end that had ended | Only the last step that bears on it counts, and no dead end | `loops::a_dead_end_in_between_…` |
| `null-route-after-retention-resolves` | The aftermath needed the cuts around the step | The latest cut stands in | `loops::nor_does_the_end_of_the_history` |
| `second-prefix-of-a-loop-resolves` | Only the witness had an aftermath | When the loop is over, [its whole change is tried](stopped-loop-resolves-again.md) | `loops::each_prefix_of_a_loop_…` |
| `blanket-waiver-retires-outage` | Any later waiver retired a prefix that had paged | Only one that is no wider than a lost route | `a_lost_prefix_pages_again_after_…` |

- **Cost.** Several lost prefixes can't be retired by one waiver for their aggregate. Each needs its own.
