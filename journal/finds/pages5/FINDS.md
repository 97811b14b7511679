# pages5, on 48b0e821
All are class 2. Each showed at least twice, and its `--control` passes. "Old" is 7c3bbb71 and 62fe8025 (0.7.0), which agreed.
The scripts need scene.py or lab.py beside them. Causes are by reading. Paths are under crates/faults/src/sweep unless stated.

| n | script | promise | how it shows | cause | old |
|---|---|---|---|---|---|
| 1 | firewalled-rack-lost-in-silence | F5, F6 | The leaf permits only from its uplinks. All withdraw its rack, the leaf last: no alert, `faults` empty | deliveries.rs: the last delivery ends in another switch's step, which nominates nothing, since `failing` has no plain claims. When the claim ends it is `idle` | right |
| 8 | firewalled-rack-cut-off-in-silence | F5, F6 | The same rack. One spine's null route pages, and the second's resolves that | The same: the claim stands and no start delivers, so nothing is owed or wanted | too |
| 2 | retired-rack-pages-in-leaking-vrf | F6 | A lost rack is withdrawn on its own leaf with an `expect`, and still pages if a VRF leaks to it | owing.rs `withdraw` retires only `moved.range`, in the route's VRF. The leaking VRF's exact debt stays | right |
| 3 | leaked-link-subnet-pages | faults.md: nothing pages for a link subnet's loss | Critical in a VRF that leaks to it | engine `a_links_own` looks for declarations only in the entry's VRF | right; with `--expect` (the link's own VRF only) 7c3bbb71 pages too |
| 4 | twenty-denies-make-vip-unchecked | F6 | With 20 host denies on the server's leaf, a lost VIP's critical alert ends; only HopcheckUnchecked stays. `--expected`: one expected withdrawal raises that warning | engine `MOST_MATCHES` (256) is passed by a small ACL's complement. The warning is documented, but not at this size | right |
| 5 | rack-lost-behind-maintenance-acl | F6 | Deny, routes withdrawn, deny deleted: silent. Arguable, since the deny ended delivery first | The claim is `idle`, so nothing is owed | right |
| 6 | bridge-hides-lost-tunnelled-prefix | faults.md: another's local prefix around it doesn't count | Unsafe loss, no alert | `failing` subtracts `plain`, which has the bridge's claim | too |
| 7 | waiver-cannot-retire-tunnelled-prefix | faults.md: waive just that prefix | It pages again after the waiver | `lose` names debts by fragments if the step moved no route of theirs, so the /16 is "wider" | never paged the loss (exit 2) |
| 9 | deny-does-not-retire-vip, deny-does-not-retire-fenced-rack | promises.md: retired when its route is replaced by a `deny` | Critical page after safe withdrawals | `give_up` sees only `delivered_before`, which is empty for relays and idle claims, so the older debt stays | right |
| 10 | shut-falls-to-later-rule | The gate passes no loop; gate.md on shuts | The expected shut is recorded, and real packets loop | model/premise/flush.rs `falls_back` sees only the merged table, not a selective `ip rule` after main | too |

## Second reading of altered tests (read, not run)
- **paging/model.rs: as strict, but for two deliberate exemptions.** Stricter: only delivery pays, indirect losses are owed, provisional acceptances end, strays must page.
  Looser: (a) a claim that ends undelivered owes nothing, which writes find 5's silence into the judge; (b) latent causes of unused addresses count as meant after an `expect`, which is right.
  The judge would demand finds 1 and 8 (any end of delivery is owed): give its world a port-bound permit over a deny.
- **agent/readings.rs: slightly looser.** The count of 3,001 operations still catches an undone route. But neither it nor the three `is_a_gap` checks bound undated reports,
  so an agent that called every change undated, or merged all, would pass. The exemption is needed where `unseen` pauses the agent. `is_a_gap` doesn't check that the undated rule ended.
- **agent/messages.rs: slightly looser,** in the same way: any number of undated `unknown`s now pass. It still catches the re-reading gap that it was written for.
- **agent/mod.rs: as strict.** It keeps the new reports from satisfying the old condition.
- **proxy/blind.rs: the tests' own assertions are unchanged; the setup is looser.** `agrees()` is right for observe, which reports after it answers.
  The three ENFORCE callers no longer check that the first firm dry run after the write's OK sees it. Call it only in observe.
- **feeds sonic.rs: as strict.** `no_live_port` is kept with the default deleted, and the old input has its own test, now `unknown` by design.
  The added `primaries` case keeps the backup's doubt apart from the flush's.

## Held
A route missing after maintenance pages only after `--after`; a new switch's blanket expect spares older and later faults; strays survive an unrelated expect;
VIPs lost by a removed switch, behind a border's ACL, by a typo or by a deleted filter; policy routes; a moved rack; overlay retirement; a waiver with a leak.
Paused agent: a route that goes and returns, an add and delete, and an `ip rule` added and deleted are all doubted. Shuts over a floating route or table `default` are `unknown`.
The original scripts for paused agents (3), the shut, the absent VRF and the proxy's slow answer pass.

## Leads
- slow-answer-hides-loop.py passes but is still in open.tsv.
- A VIP deleted with an expected loop only, then withdrawn, pages as lost (7c3bbb71 was silent); perhaps right.
- A VIP withdrawn with no expect during its server's expected shut never pages (7c3bbb71 too).
- A border that lets only ping out to private addresses has a standing alert for the aggregate, and a lost rack then got no new one (7c3bbb71 too; seen once on each).
- Not tried: failovers or load under the new debts, upgrades, variants for the proxy and for absent VRFs.
