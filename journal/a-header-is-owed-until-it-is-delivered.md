# A header is owed until it is delivered

This replaces the rules of [the engine says what was delivered](the-engine-says-what-was-delivered.md). A model developer wrote it, from a model reviewer's design.

## The problem

Nine rows of the known issues were wrong pages and silences about firewalled and translated addresses. All came from debts that said more or less than what had been delivered:

| 0.8.0 | so |
|---|---|
| A claim's debt was for whole addresses | A port that a firewall had always denied paged as critical |
| Past 256 matches, a set was widened, or the class was unknown | A denied source paged, and a translation beside many dropped sources lost its page |
| A deny on the address's own switch raised a *fence*, and a route that denied retired it | A deny anywhere else hid a later loss for good. A leak's VRF and its home disagreed |
| An expected loss at a firewalled switch was *paused*, by a retirement of length 254 | Withdrawing that rack paged while its uplinks were still shut |
| A second account, of *denials*, kept losses counting behind a deny, and a third decided payments by audits | Each had its own bounds and guesses |

## The rule

A header is owed from its last delivery until its next, unless an `expect` or a waiver retires it.

- A step that ends a delivery owes just those headers. If it only denied them, they are owed if they are lost elsewhere or their whole address is gone. Otherwise each ACL entry would leave a debt.
- What an expected shut ended falls due when one of its ports is up again.
- A later `expect` retires a debt as before, until its route is put back.

## The design

**No step has to know whether the delivery that it ends is the last.** It reports headers that were delivered before it, among them all that it ended. That pays their older debts and makes new ones, and the end of the sweep pays what is delivered then.
So the newest debt of a header that is still undelivered is that of its last delivery. A step needs only a walk from its own switches, and one from all starts only to tell a harmless deny from the others.

| question | options | chosen, and why |
|---|---|---|
| Which steps ask the engine? | `apply_losing` at every harmful or expected step, as proposed. Or only where rules can't tell | The second. The first walks all starts three times for each class, so a million visits would cover under a hundred prefixes on 6,000 switches. A claim that ends on a switch with no filters was a delivery, and needs no walk |
| How are headers kept? | Lists of matches with exceptions throughout. Or decision diagrams during a sweep, and matches only in the record | The second (`FieldSets`). Subtracting one list of 300 exceptions from another multiplies them, and nothing tells when the result is empty. Equal sets are also converted only once |
| Past 4,096 matches? | | The whole address is owed, but not *firmly*: it is paid once it has a delivery and no loss. So is whatever else may hold headers that never worked: an earlier release's debt, an alert's, and a claim that a safe step sends on to another switch |
| Is `Retirement` deleted, as proposed? | Retire for good. Or until the route is back | Kept. Otherwise draining a spine with an `expect` during a rack's outage would end that page for good. Its length is now always a route's |
| Is `leaks.rs`? | | Kept. The withdrawal that retires a leaked address is in another VRF, and perhaps in another shard |
| Past the budget? | Queue the destinations with their position, as proposed. Or owe what may have been delivered, and warn | The second. A queue needs the debts, verdicts, waivers and retractions as of that position, and has to page or be silent meanwhile anyway. It was not built |

When half of a replay's visits are gone, it compares the two sweeps' snapshots, and drops the destinations that are delivered as before. Past all of them, a translation, a tunnel or a firewalled claim that now has a loss is owed, with `HopcheckUnchecked`.
That can page needlessly until the address is delivered or waived. With one visit for each sweep, 27 of 120 histories had such a page.

**One silence is left past a bound, with no warning.** A sweep looks at about 100,000 indirect classes of a shard for those that a detour into an older deny, or a leaf's deny that names no destination, has ended as a whole. One beyond those is owed only if it has a loss in the same sweep.

## What failed

- **Wrong guess: that asking which classes have a loss is cheap.** The search behind it also sought inconsistencies, class by class. After the wave of `larkspur` that was 99% of a sweep's samples. `classes_with_a_loss` leaves them out.
- A route's end first paid for the link subnets in its range. A border's default route yields to any declared bridge, so restoring a rack's route there paid the rack's debt (seed 14).
- A tunnel that falls to its own switch's declared bridge ends no delivery, to the engine. Such addresses still need `delivered` before and after the step.
- An alert named only the debts in its witness's VRF, so a translated address dropped out beside a leak (seed 13).
- A lost prefix's alert stayed critical while any fault stood on it. Since debts are exact, it now ends when only headers that never worked are left.

## Results

`paging/judge.rs`, on 4,000 histories that no fix had seen. They ran before the last two fixes, and only some of the failures were run again.

| mix | seeds | silent | needless |
|---|---|---|---|
| A firewalled rack, with uplink shuts | 10,000 to 11,199 | 0 | 0 |
| A leak, with uplink shuts | 12,000 to 13,199 | 12406, 12950 | 13073, mended |
| A firewalled rack | 14,000 to 15,199 | 14085, 14570 | 14563 |
| 200 denied sources | 16,000 to 16,099 | 0 | 16023 |
| One visit for each sweep | 17,000 to 17,299 | 17267; and 17171, 17200 and 17241, mended | Allowed, with the warning |

In 13073 a port that had been retired was listed with a later debt of its address, and so was critical. In the three starved ones, an expected shut past the budget hid the next outage.

The others are open. In 12406, 12950, 14570 and 17267 a finding is silent where one was expected earlier, so by reading they are about [excuses](what-an-expect-excuses.md). 14085 is about an intent, and 16023 about an inconsistency. Neither was traced.
In 14563 a root cause that pages for one prefix also drops a port of a translated address that never worked, and a critical alert names just that address.

A sweep's cost, by `experiments/sweep-costs/run` on `larkspur` at `--scale 0.02`, with a wave of 40,000 changes. It is one run each, on a busy machine. The figures are the verifier's processor seconds for `faults`, which makes an audit too.

| build | an audit alone | the base | after the wave | peak |
|---|---|---|---|---|
| 0.8.0, release profile | 1.4 | 3.7 | 125 | 630 MiB |
| This design, before `classes_with_a_loss`, test profile | 1.9 | 5.4 | Not done in two minutes | |
| This design, test profile | 1.9 | 6.9 | 59 | 475 MiB |

So it costs no more there, but neither is cheap: one sample of the rest was all in audits with the stand-in. It listed six lost destinations where 0.8.0 listed five, and which is right wasn't checked. No other shape, and no larger size, was measured.

## No fix

| row | one log | two histories |
|---|---|---|
| Deleting an entry that the proxy can't model pages nobody | The entry has no action or match in the tables, only a rule that says so. No header was ever shown to be delivered by it | It was the only way to a prefix, or it matched nothing. A page would have no destination, and no change could end it. Its deletion is `unknown`, and `HopcheckUnmodelled` fired while it stood |
| An aggregate is unmodelled on one switch and discarded on another, or a route that was never modelled is withdrawn | The unmodelled route seems to deliver all its addresses | Its next hop leads to hosts, which are cut off. Or it leads nowhere, and they were unused. Silence would be a guess, so it pages |

The same choice now holds for a null route in the place of a summary that was never modelled. If a route that leads on takes its place, its other addresses still aren't owed. That is how every aggregate ends whose next hop the first dump lacked, and the new route is the best evidence of what the old one did.

## An audit's count

`audit-counts-a-prefix-in-each-vrf` had four destinations for a fault with five. A list that is cut short counts classes, but a whole one was counted by its items, which name a prefix once for all VRFs. Joining one of each gave too few.
A shard's whole list now says how many more it stands for (`Fault::repeats`), which the last merge drops. So `prefixes` is never too low. Counting every whole list as the 32 classes that it may hold needed no field, but was far off for small faults.
