# connect9: clients and connectors, on 892fd6db

Each script is `script.py BINARY [--control]`, and needs root. Those that import `scene` need finsy, and 11 needs `python/src` on `PYTHONPATH`.
Each showed at least twice, and its control passes. All are class 2, and none takes a failure of a node. Causes and fixes are by reading.
`lab.py`, `routers.py` and `scene.py` are earlier testers' rigs. 0.7.0 has all but 7 and 8.

1, 2, 4, 5, 6, 10 and 13 share a root: **the real install of a change by hand does more than its `ops` say, the dumps show that, and no premise claims it.**
They break B5 and A14. Where an agent or the proxy runs, its next report shows the effect, but only after the gate has passed the change.

## 1. A shut of a LAN interface leaves its neighbours' ports up
`shut-of-lan-port-leaves-transit-up.py`. With the `expect` for its subnet that gate.md asks for, `set_port core down` is recorded, and `trace` still crosses `core (to r2 core)`. Really the rack is cut off.
Cause: nothing ties a `part_of` port to its interface (feeds/src/cabling/segments.rs, lower/premises/mod.rs). By reading, an opening, and a deny with `"ports": ["core"]`, miss the parts too.
Fix: a premise that each part has its interface's state.

## 2. A deny that stops neighbour discovery is safe
`gated-deny-stops-neighbour-discovery.py`. A deny of `proto` 58 on a link is safe and clear. Installed as import.md says, it loses all IPv6 over the link, and no fault pages. The agent calls the same rule unmodelled.
Cause: `Filter::is_deny_on_top` makes any deny firm, and only dumped rules meet linux/nft/discovery.rs. Dry runs also pass denies of `ff00::/8`, `fe80::/10` and the links' subnets.

## 3. The agent sees no `tc` filter on a root qdisc (A6, A10; the reference's "`tc` actions")
`agent-misses-filters-of-root-qdisc.py`. `tc filter add dev dn2 parent 1: ... action ...` takes the packets. There is no verdict, and `trace` is sure.
Cause: agent/src/dumps.rs, `tc_filters`, runs `tc filter show dev X root`, which lists nothing. It must give the handle, as in `parent 1:`. Filters of classes (`--class`) are never listed either.
`import-takes-unlisted-tc-hook-as-empty.py` (A1): import.md asks only for ingress, and linux/unread.rs takes any `tc-filters.txt` to cover every hook of every port.

## 4. A shut of a parent port leaves its subinterfaces up
`shut-of-parent-leaves-subinterfaces-up.py`. Shutting EOS's `Ethernet1` under the only link, `Ethernet1.100`, is plainly `safe` (dumps by hand). `--macvlan` has real packets. Cause: as 1, for `Interface::parent`.

## 5. Recursive next hops have no premise (also P12)
`gate-ignores-recursive-routes.py` (gNMI, a mock) and `gate-ignores-frr-recursion.py` (`import frr`, real packets). Moving the route to a loopback is safe, and the routes that resolve through it loop.
Cause: proxy/src/aft/meaning.rs, `next_hop`, resolves by `longest_match` and claims nothing. feeds/src/frr/entry.rs drops `recursive` hops.
Fix: a premise that the route for each resolved address stays as it is, with none longer.

## 6. Open vSwitch's copies of its routes have no premise
`ovs-route-by-hand-misses-marked-packets.py`. A flow sets a DSCP before the routing table, so that table's routes are copied into filters. A `set_route` leaves the copies, and is `safe` though the packets are dropped.
Cause: feeds/src/ovs/mod.rs (`TOUCHED`). `left_to_routes` makes such copies for each select group too, so by reading plain ECMP has it.

## 7. agent.md's recipe installs unchecked when `--propose` fails (B5, A15)
`propose-recipe-installs-unchecked.py`. In `agent --propose next | submit --if-safe - && nft delete ...`, a failed proposal gives `submit` no input, so it exits with 0, and packets loop. A pending filter is enough.
On 0.7.0 this scene is right, since there the gate refused, not `--propose`. Fix: `submit --if-safe` fails on no input, or the recipe uses a file. The recipe also has no `wait` or `confirm`.

## 8. gate.md's recipe, run again, takes an installed change out of the record (K1; "you can run a whole file again")
`gate-recipe-run-again-reverts-record.py` (35 s). The change has a `seq`, as the tutorial's do. The second `wait` says `not_pending`, so the recipe undoes it, and exits with 0. After 30 s a looping change is safe and clear.
Cause: the recipe undoes on any status but 0, and `not_pending` doesn't tell "confirmed" from "ran out". The script's recipe uses flags that are newer than 0.7.0, so its pass there says nothing.

## 9. `import` merges consecutive steps with equal `ops` (A3, B6)
`import-merges-equal-steps.py`. Spine1 gets a route in one folder, and spine2 the same in the next. Both get one `step`, so the inconsistent state that was dumped is never judged. It needs some step of two switches, for lines to be numbered.
Cause: hopcheck/src/commands/import.rs, `change_lines`, digests `ops` and not the switch.

## 10. An opened link is judged with its far end still down (a variant of agent/reopened-link-loops-but-is-safe)
`opened-link-keeps-far-end-down.py`, also with `--no-agents`. The far end only lacks a carrier, but is recorded as down. So `set_port up` changes nothing in the model, is `safe`, and packets loop.
Cause: `of_ports` claims a down port only for multipath routes and reserves. The dumps tell `NO-CARRIER` from a shut (linux/interfaces.rs, `is_down`).

## 11. A lost carrier confirms a gated shut (K3, C21)
`carrier-loss-confirms-shut.py`. Two controllers shut the two ends of a link. The second's agent confirms it when the carrier goes, so Python's `deploy` returns `passed` and never calls `install`. The port isn't shut.
Cause: as 10: `Tables::down` has both. By reading, so does a route that goes `dead` for a pending `delete_route`.

## 12. Two incomplete dumps are taken for whole (A13, A4)
`text-dump-hides-missing-routes.py`. There is no note, and `trace` is sure of `no_route` where pings work.
- A `routes.txt` from `ip -4`, as import.md's table has it, stands in for the IPv6 dump that other switches have (missing.rs, `LINUX`).
- `--tables`: a dump with no `local` table, so made without `table all`, leaves an `ip rule`'s table empty. Only `frr` has `doubt_undumped_tables`.

## 13. A reopened Linux port gets back the routes that the kernel flushed
`reopened-port-gets-flushed-routes-back.py`. With an import and no agent, a gated shut and an opening leave a clean audit and a sure `trace`. The static route is gone for good. Cause: the `flush` premise is whole again once the port is up.

## 14. Rarer settings that the dumps show, and that stop a link (A1, A4)
`link-that-cannot-carry-is-firm.py`: a bridge's only member with `learning off flood off`, and (`--rule`) an `ip rule` ahead of `local`, so that ARP isn't answered.
Seen once each, in held/knobs*.py: a `passthru` macvlan, a member's `proxy_arp`, and a qdisc with a limit of a few bytes (the agent doubts these once the gateway has failed), and a `multicast` route for a unicast address.

## What held
held/ has scripts that only print (`PYTHONPATH=..`).
- **connect6's soaks with new seeds:** FRR with four agents, 90 rounds of pauses, kills and failovers with about 2,700 deploys, and about 40 with FPM; observing proxies, about 50 rounds; the proxy with TLS through restores; agents through restores. No phantom, miss or wrong record.
- **Changes by hand against real packets** (handfuzz*.py): about 380 random networks with policy routes, NAT, `rp_filter`, backups and next-hop objects. Only openings of ports disagreed (10, 13), beside packets from a shut edge port, which stays a source by design.
- About 100 settings under live agents: IPsec, ebtables-nft, arptables-nft, shared `tc` blocks, `force_forwarding`, expiring set members. Those that disagreed are above, or are the kernel's checks of sources, hosts behind edge ports, and an MTU.
- `--fpm` against the kernel through 210 changes: it differed once, for an IPv4 route by an IPv6 gateway on a shut port, until FRR's next change.
- Stock grpcio with TLS, reading 6,000 verdicts of 7 KB only after 15 s: each came once, in order, and equal to `watch`'s.
- `variants` on 13 kinds of dump: no silent misread of a form that those commands' users save. An empty file is taken where the command can print nothing.

## Leads
- A shut dual-stack link with a static IPv6 route becomes a LAN, as its gateway's address is flushed. With several folders the network then has both links.
- An `out` deny by `src` sees the masqueraded source, but one "above all the switch's own rules" sees the first.
- A table with nft's `flags owner` goes with no message, so the switch stayed unmodelled. By reading, with a later nft its rules stay firm until the next comparison.
- By reading, the agent finds legacy ebtables only in `/proc/modules`, so never on a kernel that has them built in. And an EOS `config.txt` that is cut short of `end` is taken for whole.
- `--json status --lineage` still prints a string (C2).
- Not tried: VRFs, VLANs and bonds (this kernel has none), EVPN with changes by hand, agents with TLS, load balancers.
