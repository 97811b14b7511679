# A firewalled rack was missed only while some other switch still reached it

**Found by** the model tester `pages7` (finds 4, 7, 9 and 10). The case of other switches' denies is this model developer's.

**How it showed.** A leaf admits traffic to its rack only from its uplinks. Nothing paged if the other leaves withdrew the rack before the spines, if they did so behind a deny or during an expected shut, or if another switch had a `docker0` around it.

**Cause.** Sweeps leaned on one fact that holds for any other rack: its own switch's packets are delivered while that switch has it. So its last delivery ends in a step of that switch, and an audit misses its routes as soon as it is back. Neither is so here.

**Fix.** Each place that leaned on it now asks the engine.

| it was assumed | now |
|---|---|
| Only an unsafe step ends a last delivery | Any step that touches a nominated destination is replayed. A spine's withdrawal is safe once no entry gets through |
| A fence or an expected loss needs no memory once the claim is back | `admitted_by` says what a switch would deliver if it came in by a live link. A fence falls when that is so. An expected loss that ends it leaves a debt with a *pause*, which falls likewise |
| Only a switch's own deny fences it | Any deny for a prefix does, for such a switch |
| What a switch could deliver, and somebody delivers, is delivered by it | `delivered_by` follows the paths. The bridge's own packets had paid the rack's debt |

**Not taken.** Counting whatever a switch admits as wanted, with no memory. That pages for a rack that is staged and was never announced, and after a retirement at the spines.

**Test.** `a_firewalled_rack_pages_if_the_other_leaves_withdraw_it_before_the_spines` and the five after it in `crates/faults/tests/tracking/paging/firewalls.rs`. All but `unless_it_was_retired_meanwhile_or_never_worked` failed first.

**Cost.** While a fault stands or is expected, a sweep audits the nominated destinations that its safe steps touch once more, and replays those with a loss, within a second million visits. That wasn't measured at full size.
A firewalled prefix that its own switch gives up on purpose stays on record. A pause is stored as a retirement of length 254, which earlier builds take for one that never ends.
