# pages7, on 0951916a
All are class 2, with a real Alertmanager. Each showed at least twice, and its `--control` passes. The scripts need scene.py (pages5's) beside them.
Causes are by reading, and paths are under crates/faults/src/sweep. "Before" is fdfba016.

| n | script | promise | how it shows | cause | before | 0.7.0 |
|---|---|---|---|---|---|---|
| 1 | other-vrfs-deny-ends-tenants-alert | F6 | Blue's lost tunnelled prefix pages. A safe `deny` of the same addresses in `default`, to which only red leaks, ends that alert, and `faults` is empty. So does a withdrawal there with a wider `expect` (`--expect`) | leaks.rs takes every rewrite's target VRF for a home of every VRF's debts. `still_lost` is never worked out for the owing VRF either | right | right |
| 2 | uplinks-return-pages-expected-rack | F5: expected faults don't page | One expected change shuts a host port and the uplinks. The uplinks return first, and the rack is critical | trail.rs gives the step's `shut` links to every `NoLivePort` cause, even an edge port's, and `end_shuts` ends it | right | right |
| 3 | mended-vip-stays-critical | F6: until delivered again | With 20 null-routed sources, a VIP stays critical as "lost" after its server is back. With 20 denied ones, a later safe `discard` of one of them pages (the journal's stated cost) | The engine's `joined_if_many` owes headers that were never delivered, so nothing pays them | only warns | right |
| 4 | firewalled-rack-lost-leaves-first | F5, F6 | pages5's find 1 in another order: other leaves, spines, own leaf. Two unsafe verdicts, no alert, `faults` empty | The engine's `starts` include transit switches, so the last delivery ends in a spine's *safe* step, which isn't `is_suspect` | too | right |
| 5 | default-deny-keeps-lost-rack-silent | faults.md: they page once that deny has gone | pages5's find 5, if the leaf's ACL ends in a deny-all below a permit, or (`--egress`) has a deny on another port | fences.rs `Denies` counts any covering deny, whatever outranks it or its egress port | too | right (5 of 6 runs) |
| 6 | lifted-deny-pages-before-after | F5: `--after` | The page comes 0.6 s after the deny goes, with `--after 20s`. So lifting it just before the routes return can page | The debt's `since` is the withdrawal's, not the fence's end | right (it never pages this loss) | too |
| 7 | firewalled-rack-lost-behind-deny | as 5 | The others withdraw a firewalled rack behind its deny, which is lifted: silent. `--brief`: often silent even if it is lifted just before they do | `lower_fences` keeps the fence while the claim stands, though nothing reaches it. `--brief` is untraced: it seems to need the deny and the loss in one sweep | too | too |
| 8 | vip-lost-behind-deny | as 5 | The same for a VIP that its translating switch denies | `silent` fences only claims | too | too |
| 9 | firewalled-rack-not-back-after-shut | faults.md: silent until it is back | After an expected shut of its port (or `--uplinks`), the routes aren't back: silent. With no firewall it pages | Its own packets are denied, so it is never delivered again, and it isn't owed | too | too |
| 10 | bridge-hides-lost-firewalled-rack | F4; the bridge fix names firewalled addresses | Unsafe loss inside another switch's `docker0`: no alert | Untraced. `shadowed` nominates it | too | too |
| 11 | other-shut-link-hides-missing-route | as 9 | One change shuts two links. One returns without its route: silent while the other is down | The same as 2: `shut` is all the step's links, not the fault's | too | too |

## Second reading of altered tests (read, not run)
- **paging/model.rs: as strict, but not wholly right.** The rules for strays and owed headers ask for more pages. The dropped `!is_worse` was redundant in that `else`.
  Its `shuts` copies the product's rule: every link of the step goes to every "no live port" cause. So it has finds 2 and 11 built in, and would reject their fix.
- **paging/judge.rs: stricter, and right.** The same seeds and bounds, two expected failures now must pass, and a lifted fence demands a page. The extra excuse for a waiver clears only the new demand.
  Its fence is only a rack's own exact deny, so it can't demand 8. It doesn't time pages (6).
- **cli/blind_senders.rs: as strict, and right.** The old `safe` case now needs `loop`, and the new test holds `black_hole` + `inconsistent` to `unknown`, with a real loop to justify it.
  The price is a needless `unknown` in the first test's own network, which the manual states.
- **compare/tests/blind.rs: stricter, and right.** The added `loop` expect is gone, and the new test has both a passing and a failing side.
- **compare/tests/large_graphs.rs: as strict.** The new filter has a `src` that the old one lacked, so the old input itself is no longer run. It should be no easier, but add that case.
  The expected failure is a new, harder one. Nothing in it confirms that its fault is real (by reading it is: the third way out of each switch).
- **compare/src/audits.rs: stricter, and right.** The exact case accepts the same counts, given the arm before it. Inexact counts now have a floor, and as before no ceiling.

## Held
- `expect` beside a blind switch: about 4,100 dry runs passed, on 40 random networks with no rewrites or filters. None was unsafe under `check` with that switch's other routes or one port down.
  fdfba016 fails on 22 of 24 such networks (generators/blind.py BINARY z1).
- `prefixes`: never too low in 56 offline audits of up to 40,000 prefixes and seven kinds of fault, and at most 3 above my count (generators/prefixes.py BINARY p1).
- Fences: kills of the log node and verifier, a leak, a moved rack, a fenced host, and retirement by `expect` or a deny route. A firewalled rack's retirement. A shut's end after a restart.

## Leads
- A sweep after safe changes can come over 12 s late, and a verdict's alert can fire briefly. Scripts that wait under 25 s, or take any alert for a page, mislead.
- An `expect` on the change that lifts a deny doesn't retire what went behind it, and it pages.
- A border denies 192.168/16, the spines null-route it, and the deny is deleted: three safe changes, and a critical page (seen once).
- An expected reroute to a second shut link, then the first link's expected return, pages (fdfba016 doesn't; once each). Probably 2's cause.
- A route that the expected shut's own change deletes, as Linux does, didn't page in 7 s after the link was back.
- Not tried: the feeds fix, `forget_proof`, aimed samples, `outranks`, `break_alike`, upgrades, and several shards.
