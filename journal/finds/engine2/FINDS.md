# Finds of engine2, at b1

**No wrong verdict, panic or `too_complex` was found.** Both finds are stalls. The scripts share `scene.py`, and use one verifier on four shared cores. Both controls exit with 0.

## 1. With leaked outer headers, each harmless underlay reroute searches all tunnels

- **Script:** `reroute-under-leaked-tunnels-stalls.py`. Class 3. B6, B8. 2 of 2. **New in b1: 62fe8025 doesn't have it.** It is a cost of the fix of engine 2.
- **What happens:** 100 leaves carry 128,000 tenant host routes, and leak the tunnel ends into an underlay VRF. Each end is on one switch, and no fault stands. Each leaf drops one uplink from its underlay default route.
  62fe8025 answers all 100 changes in 0.1 s. b1 answers none in 30 s. In `check`, one change takes about 2 s. With no leak, b1 takes 0.1 s too.
- **Cause (by reading):** `Sifter::relayed_tunnels` (proof/src/suspects/preimages.rs) opens every relayed outer header whose image is touched, even if the image has one exit.
  `find_preimages` then takes every tunnel on it, and `beyond` gives each `Flaws::ANYTHING`, since its landing is unknown.
- **Fix:** go back from a touched image only if it can matter which exit it comes to. For a host image, that is where `Landing::of` its destination isn't sure.
  Traps: a leak of a whole prefix has a broad image, so narrow it to each tunnel's end first. Count two switches that relay it further as two exits. Marks and `turns_back` are handled apart, and must stay so.

## 2. QoS marks on one link make a trivial reroute take a minute

- **Script:** `qos-marks-on-a-link-stall.py`. Class 3. B6, B8, V10. **62fe8025 has it too.** With the script's 20 s deadline it showed 2 of 2 on b1, and 1 of 1 on 62fe8025.
- **What happens:** Three switches have one route each. One marks DSCP on a link, by 200 destination ports, 200 source ports and 200 source subnets. Another moves one /24 to a parallel link, and the third adds one route.
  Neither has a verdict in 20 s. With a 60 s deadline, both were rightly `safe` after 53 s (b1) and 57 s (62fe8025), and once the second missed it (b1). With the policy on an edge port they take 0.1 s.
  `check` takes 1 s for 60 filters, 12 s for 120 and 37 s for 300. `--from-scratch` takes 0.02 s. docs/tunnels.md warns only of broad changes, with such rules on most switches.
- **Cause:** three stacks, 5 s apart, were all in the sifter: in `suspects::rewritten` and `suspects::preimages`. By reading, `find_preimages` takes each mark's preimage for one that others may ride on,
  though no packet comes to that link twice. So it finds every intersection of one filter for each field, and `meet` follows the filters again for each.
- **Fix:** drop a preimage that one already opened covers. `Preimages::seen` tests only equality. Past some number, take their hull as one suspect.

## Smaller costs (one run each, in `check`)

- The fix of engine 4: with 20,000 NAT routes that have `ports`, and no U-turns, a one-port reroute of a /8 went from 0.13 s to 0.54 s (`generators/s6.py`).
- In both releases, one policy tunnel by `src` on one edge port makes an edge port's fall take over 2 s on an overlay of find 1's size. Without it, the load and two such changes take 0.4 s.
- No cost of the fixes of 3 and 6 was seen. Those of 1 and 5 weren't timed.

## What held

- The scripts of engine 1 to 6 and audits 1 exit with 0.
- About a million random steps equalled `--from-scratch`:
  - 407,000 on mutations of the six scenes (`near.py`). That generator gets false `safe`s from 62fe8025 within seconds.
  - 386,000 on networks whose rules are laid along packets' walks, about half with intents (`walk.py`).
  - 98,000 with topology edits, which removed VRFs, links and edge ports. 3,150 audits there agreed on kinds and on the switches that lose packets.
  - 99,000 with a lone switch that takes the engine past its limits: over 512 groups for an aim, over 64 longer prefixes, or over 8 VRFs.
  - 27,000 on 214 clusters that were asked for 2 to 8 shards. No node was killed.
- The scene of engine 6 with a NAT filter for all but one address of a /24 to a /16 is rightly `unsafe`, in 1.1 s at most. 62fe8025 says `safe`.

## Leads

- 34 padded networks took over 5 s for their steps, and weren't compared or looked into. That is a third of those of `walk2.py ... pad` (seeds 4000005, 4000016, ...).
- `Search::outside` now gives `too_complex` if `rewritten_part` finds no rule. No network reached that.
- `is_idle` and `stirred` weren't tried with timed changes or rewinds. Nor were the caches of leaks across snapshots. The new generators have no IPv6 and no masks with gaps.
- `relayed_tunnels` has the same equality-only `seen` as find 2.
