# Pages that stay wrong

What is left of K19 to K39 and of the known issues' missed and needless pages. A model developer wrote this, and nobody has checked its arguments.

## One log, two right answers

| case | the first history | the second |
|---|---|---|
| K20: a null route replaces a summary that was never modelled | It was a null route all along, which the dump couldn't express. Nothing is lost | It led to an uplink, so its unused part is lost |
| K21: an entry that the proxy can't model is deleted | It matched nothing that is delivered | It was the only way to a prefix |
| K23: an aggregate is unmodelled on one switch and discarded on another | Its next hop leads nowhere, so the null route loses nothing | It leads to hosts, which the null route cuts off |
| K24: a route that was never modelled is withdrawn | None of its addresses was in use | All were |
| K32: a prefix is nowhere after a restore, and no backup, disk or Alertmanager names it | It never existed | It was added after the backup and lost |
| A prefix of the backup is gone after the resyncs | The lost log had its withdrawal with an `expect` | It had none |
| A route of the backup leads into a resynced switch's dead end | Its switch has deleted it since | It hasn't, and its packets are lost |
| K34: an alert that only an Alertmanager kept is cut short | The prefixes that it doesn't list are back | They aren't |

In the first four, `HopcheckUnmodelled` fires for as long as the rule stands. In the two rows about the backup's own routes, so does a blind spot until the switch has resynced. K34's alert is marked `unsure`.
Nothing says so in K32 once all have resynced. A warning after every restore was considered, and not built.

A prefix in a VRF that the backup lacks is known to be owed, but has no packets to follow until the VRF is back. A warning for it would have no end if the VRF was meant to stay away.

## Left, with no such argument

| case | why | expected failure |
|---|---|---|
| A translation goes while its server's rack is denied | A fence needs a replay at the deny's step. Nominating all that is rewritten for each deny would soon pass the bound in an overlay | `known_issue_so_does_one_that_goes_while_its_server_is_denied` |
| A firewalled address has an outage, and a port that was always denied is dropped too | A claim's debt is for whole addresses, and an alert for a lost prefix keeps its severity. Firewalled seeds 263, 564 and 781 show it, and 762 looks alike | `known_issue_ports_that_a_firewall_always_denied_are_never_critical` |
| Beside a firewalled rack, no critical alert names a translated or tunnelled address's black hole: firewalled seeds 143, 273, 291, 471, 693, 737 and 883 of 1,000 | [Traced in part](bugs/rewritten-address-is-silent-beside-a-firewall.md) | `known_issue_a_rewritten_address_pages_beside_a_firewalled_rack` |
| K27: two expected breaks of one intent, over more prefixes than a sweep replays, after an overlap | The engine can tell two root causes apart, but an intent has one | `known_issue_two_expected_breaks_of_one_intent_are_silent_after_an_overlap` |
| K26: the history is gone | [It says so](bugs/budget-paged-without-saying-so.md) | `an_expected_fault_is_silent_after_an_overlap_that_outlasts_the_history` |
| The middle of a range, beside an expected loop or black hole with its root cause | Only intents have the [check](bugs/middle-of-a-range-fell-silent.md) | `known_issue_so_does_it_beside_an_expected_black_hole` |
| Headers that take over 4,096 matches with exceptions (K28), and a post that is over 15 minutes late | Not tried | None |

A lead of `pages7` is no bug. A border denies a prefix, the spines null-route it, and the deny is deleted. All verdicts are safe, and it pages. But the border then delivers the prefix, so `audit` lists that black hole, and 0.7.0 pages for it too.

## The model's two exemptions

A second reader named two in `paging/model.rs`.

- *A claim that ends undelivered owes nothing.* That model's networks have no ACLs. In them a claim is undelivered only under a filter that discards, whose step owed the address if it had worked. The exemption hid a bug only with denies, so `judge.rs`, which has those, now demands the page.
- *A latent cause of an unused address is meant once an `expect` sends packets there.* Without it the model would demand a page for an expected dead end, against the manual and `so_is_an_expected_dead_end_at_an_entry`. The reader called it right, and it stays.
