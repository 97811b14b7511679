# Narrow doubts for what a question can't name

[These](bugs/what-no-dump-shows.md) were left as limits, because each doubt that had been tried was too wide. Each was held against a real kernel.

| row | real packets | 0.6.0 | now | what keeps it narrow |
|---|---|---|---|---|
| R3, a bridge's `forward` chain | Lost | Delivered | `unknown` | The chain is walked for the bridge's own subnets, and for ARP |
| R4, a drop of `established` | 1 of 3 pings | Delivered | `unknown` | The chains are walked again in that state. Only a drop that the first packet's walk lacks counts |
| R6, the router's own source | Lost | Delivered | `unknown` in `trace` | Verdicts don't look |
| R8, a pulled member of a bridge | Lost | Delivered | `unknown` | An entry on a live member keeps it firm |
| R11, a hidden `meta protocol` | Delivered | Denied | Delivered | The condition is put back from the bytecode, so this is exact |
| R12, NAT at a second pass | Not translated | Translated | `unknown` | Only if some port lets the packet out by a link untranslated |
| R33, the targets of a random map are cut off | Lost | `safe` | `unknown` | Only the target's address and port |

R8's other half, a far port that is down behind a layer-2 switch, was tested on dumps alone. It counts only in a multipath route: with one next hop, "lost" is already right.

**R4.** A doubt on the rule itself was rejected on paper: an earlier `ct state new accept` would hide it. Comparing rules by id misses a shared chain that drops for both kinds of packet, so
their matches are compared too. On random rule sets it makes 3.3% of probes `unknown` (4,672 of 142,817).

**R12.** The random test with real packets used to leave out every packet that came back to a router with rules. It now sends them. Over 120 seeds of each of its three mixes, none
disagreed, and 64 probes were `unknown` for this reason alone.

**R33.** The ruling was to doubt the targets like a range's, at the route. But kube-proxy sends one service surely to a pod that another may pick, and that trace has to stay firm.
So the doubt is on arrival, where a packet that has just been rewritten doesn't meet it. It covers any translation that is in doubt, such as one under `limit`.

**R5.** One table now says what each dump could hold, in place of a list for notes and a rule for folders. Some 40 tests had given a dump to one router of two. Their helper now
gives the other one that lists nothing.

## What a second reader added

**R12 by hand.** A route that was moved onto a link left NAT firm, as a test then showed. "No route takes these to a link" is now a premise.

**R8 under an agent.** The rule moved from `import`'s cabling into the lowering, which both use. For bridges, the agent now always polls their entries: read only after a member had died,
they would leave every gateway in doubt until the next poll. For far ports, a mark among the declared interfaces was rejected on paper, since each flap would make every agent lower its
router again. The cluster's answer lists the links that are down at one end instead. Any link is so for a moment as it fails or returns, so an agent waits 2 s.

**The random test of iptables** has 33.1% `unknown`, against a limit of a third. Six runs each gave 1,047 of 3,164, so chance doesn't decide it. Eight more such probes would fail it.
