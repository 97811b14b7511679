# Waivers and `expect`s retired too much or too little

- **Found by** the model testers `bells` and `keeper`, on the real programs. The fixes were tried on the tracker, the alarms and the outbox together, in `tests/tracking/paging`. Three of the bugs came with the fixes in [stopped-loop-resolves](stopped-loop-resolves.md).

| it showed as | cause | fix | test |
|---|---|---|---|
| A waiver for a /8 retired a lost /24 for good | Any route that the switch had written counted as lost, also a default | Only the routes that delivered, and those of a change of routes alone. None that covers the witness's own | `retirements::a_shorter_route_over_…` |
| A prefix's own waiver retired nothing under a wide one | An alarm was asked once, when it was first waived | It is asked whenever the waivers differ | `retirements::its_own_waiver_…` |
| A waiver for the route of a stopped loop retired nothing | An aftermath has no step, so it knew only its witness's class | It keeps the route | `loops::a_waiver_for_just_the_route_…` |
| A prefix that was retired in a loop paged when that ended | The `expect` had left the history | A loop's alarm keeps what later changes retire, up to 1,024 routes | `loops::a_prefix_that_was_retired_long_ago_…` |
| A /8 waiver retired a /24 that a filter had lost | With no route of its own, a default that was written later counted as that | What the witness lists counts first | `retirements::nor_does_one_over_…` |
| Two prefixes of one change weren't retired by waivers in turn | Only an alarm that was wholly waived retired anything | Each look does, once the alert has paged | `retirements::or_in_turn` |
| A prefix that was put back and then lost on purpose kept its first change's alert up | That change had aged out, so nothing showed the break | The later verdict's witness shows it, and retires its route | `retirements::an_expected_loss_keeps_no_alert_…` |

- **Left.** The last fix holds only for the one route that the later verdict shows.
- **Cost.** While a loop stands, each round reads the new steps. The alarms are stored whenever one retires something.
