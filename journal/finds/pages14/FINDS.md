# What is expected and what is owed: a test, and a second reading

A model tester wrote this. The scenes ran on a development build of 0.9.0-dev that had both designs, but not their last fixes. The seeds ran on this commit.
Seeds are those of `crates/faults/tests/tracking/paging/judge.rs`, and each open one is a `known_issue_` test there.

## Finds

| what happens | cause | state |
|---|---|---|
| Past a sweep's budget, a mistake steers tunnelled packets into an expected fault, and no alert names them (17267) | The walk upstream of the fault followed only the class's own routes. It missed the switches that send its packets there in another form | Mended: the search also starts at each switch that rewrites the class |
| Past the budget, an entry's unexpected loss moves into an expected fault by a `safe` step, and its alert ends (263) | By reading, the review takes the verdict's word, which has no new finding. The judge had hidden it | Mended: [sweeps have no budgets](../../sweeps-without-budgets.md) |
| With full budgets, a translated address's alert falls to a warning after an expected change, and stays one in a later outage with no `expect` (0, with denied sources) | The sweep lists the loss as owed, so by reading the fault is in how alerts follow it. The judge had hidden it | [Mended](../../severity-for-each-destination.md) |
| A port that was always denied is critical (40548) | It was listed with a debt of its address | Mended by another's fix, and now a test |
| A finding ends in a mistake, comes back as it was expected, and is silent (50486, 50648, 14570, 12950, 12406, 14085) | Only a sweep ended a lapse | [Mended](../../when-a-lapse-ends.md) |
| Past the budget, an expected loss comes to cut entries off beside a loop, and only the loop pages (40648) | Not traced | Mended: [sweeps have no budgets](../../sweeps-without-budgets.md) |
| Needless alerts after overlapping mistakes (30515, 14563) | In 30515 an heir began a second lapse | Both are mended |
| A needless warning for an inconsistency (16023) | The judge followed one of 200 denied sources | [The warning was right](../../when-a-lapse-ends.md#the-needless-warning-was-right) |
| A host port was shut with an `expect` on 0.8.0. After the upgrade the port comes up, its prefix isn't back, and nothing pages (`maintenance.py NEW server-down-on-purpose OLD`, and `host-port-back-then-null`) | By reading, 0.8.0 retired the prefix at the shut, so no debt was stored. 0.8.0 alone is silent too, and the new build alone pages | [Mended](../../severity-for-each-destination.md#shuts-from-before-the-upgrade) |

## What held

`maintenance.py` has 21 scenes, with a real Alertmanager: rolling drains, partial reopenings, racks that die in a drain, and translations beside shut links.
Each ran on 0.8.0, on the new build, and with an upgrade in its middle. The new build was right in all, and so was the upgrade but for the last row above.
None paged where 0.8.0 was silent, except for two outages that 0.8.0 missed. Large networks weren't tested.

Both releases page if another leaf withdraws a drained leaf's prefix with no `expect`, if one link of a drained spine is opened with none, or if an expected null route is deleted and no route comes back.
The first drafts of the scenes demanded silence there, and were altered or dropped.

## The judge

Each leniency was switched off in turn, on 90 to 300 seeds.

| it took either answer for | ruling |
|---|---|
| Any header, if an alert of its kind had eight destinations | Loosened, and no seed of CI needs it. Removed |
| Any address inside a prefix that is named "less its longer routes" | Loosened: an alert for the default route spoke for every rack. It now speaks only for addresses that some switch has no longer route for |
| With tiny budgets, any finding that had ever been expected | Wider than the reviewer's model, which asks that the change still stands. It hid seed 263. Now some expected change to the header must stand, though not the very one |
| A finding that returns during a mistake of any kind | Justified by that model. It got the same bound, which showed seed 0 |
| An expected change that was taken back | Justified by that model |
| An intent or inconsistency that joins one which pages | Justified: the design's stated cost |
| A rack inside its own switch's bridge | Justified by "Local prefixes" in the manual, but only for black holes. Narrowed to those |
| A named prefix that is wider than /16, or has no judged header | Justified. The judge read "192.0.0.0/2 less its longer routes" as holding a longer route. Neither can hide a missed page |
| Needless pages after `HopcheckUnchecked`, if debts have a tiny budget | No ruling allows it: the design says never to guess. It hides no missed page, and its author lists it as open |

## Other altered tests

Those in `claims`, `denies`, `expects`, `lapses`, `overlaps`, `unmodelled` and `unsure` were read. They follow the design's stated costs: joins, denies that retire nothing, and null routes in place of summaries. The deleted ones tested code that is gone.
`two_expected_breaks_of_one_intent…` passes only because its second `expect` now comes before the mistake, so its first order counts as a join, and isn't mended.

Another model read those in `firewalls`, `alerts` and `src/alerts/tests.rs` later.

| test | ruling |
|---|---|
| `firewalls`: routes lost behind a deny, `or_behind_a_deny`, the time to converge, a deny with an `expect`, `but_not_if_they_never_delivered…` | Justified: a deny retires nothing, and a loss behind it pages at once |
| `so_does_a_translation_unless_it_was_retired` | Loosened: a warning passed where it had wanted silence. Strict again |
| `no_other_deny_stands_in…` | Loosened: it dropped its first assertion, where the ruling wants the opposite. It has that now |
| `a_route_that_denies_retires…` | Justified, but it had lost its scene behind a filter's deny. That is back |
| `so_does_one_that_goes_while_its_server_is_denied` | Stricter |
| `alerts`: the stories in place of the model | Justified, since the model had the former rules. It takes either answer where the manual leaves a choice, and for a link's black holes, which `links` tests |
| `alerts`: whether an alert is about a header | Loosened: that check went, and the one that was left passed any alert with eight destinations, or with none. Neither passes now |
| `alerts/tests.rs`: holds, namesakes, ends with the same labels, and the late post after a restore | Justified by serials and by waiting samples. `managers.rs` or `copies` has each scene, but for the next two |
| A fault of a backup whose alerts were off, and one at a switch that is added back | Loosened: nothing had replaced them. Both are in `copies` now |
| An alert from before the cluster had a label, and a warning after a critical alert after a warning | Loosened: those cases had gone. They are back |
| A source that only lags | Justified: the gate now says whether it keeps its lag |
| The label that 0.7.0 would drop | Justified: that format is gone |
| The others in `alerts/tests.rs` | As strict. They differ only by `serial` |
