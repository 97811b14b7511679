# Reading real networks

## One neutral device, one lowering

Five dump formats and two live feeds all have to answer the same awkward questions: what a connected route on a fabric
link means, what happens when a link joins two VRFs, which routes are never forwarded. Answering them in each reader
would have meant seven copies. So a reader only fills in a `Device`, in the vendor's own names, and one function lowers
that. The agent goes through the Linux reader as well: it turns netlink messages into the structs of `ip -j route`, and
for interfaces, rules and nftables it runs `ip` and `nft` and hands their JSON to the importer.

That last choice costs a few process starts for each link or firewall event. Decoding nftables' netlink form ourselves
would have been a second translator, and a far larger one than that for its JSON.

## What can't be modelled

The options were to fail the import, or to go on and poison the verdicts that depend on the rule. Failing is safe, but
nearly every real router has one NAT rule or `ip rule`, and an agent can't fail at all: the switch goes on forwarding.
So the model got `set_unmodelled`. It is coarse on purpose. It names headers, not paths, so a change far from that
switch is `unknown` too if it touches those headers.

## A connected subnet on a link

The obvious lowering, "out of that port", gives a false loop on every /30 and /29: the unused addresses bounce between
the two ends, where in truth ARP fails. Plain `deliver` is wrong the other way, since the neighbour's own address lies in
the subnet and real packets to it cross the link. So a /31 goes out of the port, and anything wider is `deliver` plus
host routes for the neighbour's known addresses. The agent [gets those from the cluster](agent-and-import.md).

## VRFs across a link

In the model a header keeps its VRF. On a real link the packet takes the VRF of the interface that it arrives on. An
`in` filter with a lookup would say exactly that, but only one `in` filter acts, so it would collide with the ACLs. The
lowering puts the lookup on the sender's route instead, and only where the two ends differ, so an ordinary network has no
rewrites at all. The price: ECMP into two different VRFs is unmodelled.

## How we know

All 510 probes of the two labs agree with `trace`: the same set of paths with the same fates, or a subset for the UDP
probes that Open vSwitch doesn't hash by port. They passed on the first run, so they found nothing. The one bug came from
a small hand-written dump, in which a next hop with no interface index was taken for the device of VRF 0.

Two Open vSwitch behaviours needed something new. A switch that never sends a packet back became `"u_turns": false`. A
select bucket that still draws packets to a dead port can't be said with the model's groups, which leave dead ports out,
so it is sent to a port that doesn't exist, `PORT (dead)`.

## The agent and a gating controller

Both want the switch's next `seq`. We considered having each agent `watch` the log, which at 6,000 agents is 6,000 copies
of the whole wave, and having it fetch its switch's tables, which scans a checkpoint and took 2 to 6 s at full size. What
it does instead costs nothing until there is a collision: its own report is refused, it fetches just the changes recorded
since its last, and sends the difference. From then on it keeps one report under way at a time, so that none can overtake
a refusal. On that first collision one still can, and the cut is then wrong for a moment.

From `ip route add` to the agent printing the verdict, on four FRR routers in namespaces, with a debug build on a machine
whose load average was 87: p50 28 ms, p99 46 ms, longest 55 ms over 200 routes. Reports are timed, so each waits for the
other agents' next progress reports.

## Dumps that are missing

A missing link is the dangerous gap, because its ports become edge ports, and an edge port delivers everything. With its
LLDP files deleted, the Cumulus fabric imported with 7 of its 21 links and no word of it. A numbered next hop gives that
away, since another switch has its address. An unnumbered one is always 169.254.0.1, so such a route is now unmodelled
unless some cable accounts for its port. Refusing a switch with no link was the other option, but it would refuse a folder
of unrelated routers, and miss a switch that has lost only some.

An empty file was only a note, and its switch had no routes. It is what `command > file` leaves when the command fails,
so it is an error. A missing `nft.json` stays a note: most captures have none, and every verdict would be `unknown`.

## What the labs never did

The 510 probes agreed because the labs' routing daemons keep the tables tidy. A reading of the importer against what the kernel
does found these, each a wrong answer with no note. The first two were then tried in a namespace, by `ip route get`.

| case | was read as | the kernel |
|---|---|---|
| A static route over two links, one without carrier | Only the live link, so `safe` | Sent 21 of 40 addresses to the dead one |
| The same with `ignore_routes_with_linkdown`, and no other next hop | A black hole | Takes the next route |
| A VRF with no `unreachable default` | No route | Goes on to the main table. This kernel has no VRFs, so it wasn't tried |
| `ip daddr set ... accept`, or an iptables match and a verdict | A plain accept or drop, of all that the other matches select | |
| A dormant table; an `ingress` chain on a bond's member | Active; absent | |

nft 1.0.6 prints the table's name, or some other string, in place of a lone flag. Such a table is unmodelled, since a guess either way
could hide a fault.

## What a `safe` is worth beside an unmodelled rule

The random comparison has no unmodelled rules, since the from-scratch checker ignores them. So a test now puts a real filter
in the rule's place, three times over, and asks that whatever passed with the rule passes with each. Tried first on the command, with 400 networks
of up to six switches, 159 of 19,000 such trials failed. Now none does. There were five causes.

| the change passed although | now |
|---|---|
| The rule lay upstream, and was all that sent packets to the changed switch, as policy routing does to a firewall | Any header of the rule counts if a changed state's ends differ for it |
| It took down a port that only the rule used | Any change of that switch's ports counts |
| It removed a link, and the route still named the same port | Any edit counts |
| Only packets that had just left a tunnel came to the changed route | Walks start at the routes too |
| It also made an expected fault, and the verdict was `expected` | It is `unknown` |

The price is more `unknown`: in small random networks with one such rule, 35% of the changes in place of 22%. Calling every change of
those headers `unknown` was the simple alternative. It would also stop a drain, which alters no ends, and for which the argument holds whatever lies upstream.
