# fixes11, on f8f95de4
Each showed at least twice, and its `--control` passes. Causes are by reading. The machine's load average was about 200. The scripts need lab.py and scene.py beside them.

| n | class | script | promise | how it shows | cause | 892fd6db | 0.7.0 |
|---|---|---|---|---|---|---|---|
| 1 | 2 | ipv4-only-router-with-a-rule-gets-a-fault [--agents] | No fault or page on a healthy network | IPv6 is disabled, and an `ip -6 rule` names an empty table. The dumps have `table all`, but the import says to add that, and `audit` lists a black hole for ::/0 on another leaf. With agents, a critical page says that ::/0 is lost, while `audit` is clean | feeds/src/linux/mod.rs: `has_only_main` is true of a family with no routes at all. The agent's resync then deletes the unmodelled ::/0, which counts as a loss | right | right |
| 2 | 5 | gate-refuses-to-block-one-ipv6-host | A harmless change passes | A deny of one host (`src` or `dst` /128) on a connected IPv6 subnet is refused, and `check` says `unknown`. Real pings of another host work with it installed. `check` says the same of `dport` 0-1023 with no protocol. The IPv4 twin passes | model/src/discovery.rs asks whether the deny *overlaps* the whole subnet's discovery. It needs only a neighbour that is a next hop, or the router's own address. It also gives ICMPv6 port 0 | right | right |
| 3 | 2 | drained-firewalled-leaf-pages | faults.md: routes withdrawn while their links are down on purpose are silent until one is back | A firewalled leaf's uplinks are shut with an `expect`. The others withdraw its rack, and then it does. All are `safe`, but a critical page fires while the links are down, even if the others' withdrawals had an `expect`. A shut of the host port is silent, and so is the leaf's withdrawal alone | owing/fences.rs `lose_behind_a_fence` now takes pauses too (`is_held`), and puts an unheld debt in the pause's place | right | too |
| 4 | 2 | pending-repair-revives-mended-mistake | F5: expected faults don't page | A mistake is mended before `--after`. The same null route is then set with an `expect`, and its removal is gated and clear. A critical page fires, "opened at position 1". It needs a sweep to have listed the mistake, and the next to hold the three later steps | pages/repairs.rs `fire_in_spite_of` skips `examine_at` if `has_stood`, and `is_mended_by` looks only at the last cut, so the break and the `expect` go unseen | right | right |

Find 3 is arguable: with no firewall that history pages too, but there the leaf's own hosts still reach the rack, and the verdicts are `unsafe`.
Find 4 showed in 4 of 4 runs, and in 0 of 3 on 892fd6db.

## Second reading of altered tests (read, not run)
- **faults, paging/model.rs: the old one was wrong, and the new one is stricter.** The old rule stayed silent until all of a step's links were back, against the manual. The new one ends on any of a route's ways too, with the same seeds and bounds.
  It is laxer only after an expected move to another dead port, which is right. It still copies the product's rule. It leaves out the edge ports that `shut_by` now adds, which is harmless only while its histories never shut one with a link.
- **faults, expects.rs: stricter.** An expected failure must now pass, and rack 2 must stay silent. Its input gained a second withdrawal, so the old input is no longer run. pages7's other-shut-link script has it.
- **faults, firewalls.rs: stricter.** The same body without `should_panic`. No scene withdraws the leaf's own route during a shut (find 3).
- **faults, drains.rs, uninstalled.rs, alerts/tests.rs: only additions.** None has a mistake that was mended before an expected fault (find 4).
- **feeds, reserves.rs: as strict.** The old fixture was unlike a real `table all` dump, since it had no `local` table. Without the new line its `unknown` cases could pass for the wrong reason. No assertion changed.
  missing.rs covers the old shape, but not a family with no routes (find 1). cabling.rs only exports a helper.
- **proof, recheck.rs: the old one was too lax, and the new one is stricter.** Only cubes that meet a steered layer are excused, where any steer excused all. Those are still excused on every switch.
- **promises, check/time.rs: the old one was too lax, and the new one is stricter.** A line must now cover the step's position, where any later line with `others` did.
- **promises, clients/mod.rs: as strict.** It only takes defaults for the new fields. So that workload names no lineage, and doesn't use `keeps_resyncs_to_their_log` as `submit` does.
- **sim, seeds.rs: stricter for safety.** Seeds 0..16 hold 0..12, and all must pass. The reach assertion has four more runs to be met by. An earlier version (7c3bbb71) ran 0..20, so seeds 16 to 19 are still not run. Seed 208 is an addition; it asserts the two faults, but not their order, so it can drift from its case unnoticed.

## Held (held/probe_*.py, mostly one run each)
- 28 histories of shuts, denies and retirements of a firewalled rack page no more than on 892fd6db, apart from find 3 and the staged rack below.
- Gated repairs: confirmed in time, late or never; overwritten by a report; undone; waived; of an expected fault; a harmless pending change near a mended fault.
- Sweeps: 40 firewalled leaves, 20 expected shuts, and 4,000 route or 1,500 filter steps. The next page took 4.9 s against 4.0, and 9.2 against 7.9.
- 50,000 FRR routes by 5,000 recursive gateways: `check` of 2,000 changes took 0.15 s of CPU against 0.10.
- Agents with htb and a classifier, or a rule for an empty table. Text dumps with only link-local IPv6. Denies of remote prefixes, a DSCP, or spoofed sources.
- A reported shut of a macvlan's parent is now `unknown`, but still pages.

## Leads
- A firewalled rack that only the spines ever had a route to pages from the base on all builds. Taking those routes back (both `safe`) ended that page. Now it stays, and a second says that the rack "was reachable".
- Find 1's page suggests that any unmodelled route which a resync deletes counts as a lost destination.
- Not tried: the log's damaged-disk rule, the gNMI premises, OVS's copied flows, LAN shuts with agents, a late Alertmanager, several shards. Upgrades from 0.7.0 had only two noisy runs.
