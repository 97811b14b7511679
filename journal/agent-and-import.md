# One reading of a router, for the agent and `import`

## The problem

The two shared a lowering, but not what it is given. `import` sees every switch, so it knows which ports are for management and who owns
each next hop. The agent passed an empty `Peer` for each link and an empty directory. On a live FRR fabric with a default route on `eth0`,
each agent's resync put that route back as a delivery. A withdrawn rack then lost every ping and was `safe`, and the resync itself paged.
A next hop that nobody owns was followed over the link.

## Where the missing facts live

| option | why not |
|---|---|
| Flags, or a file from `import`, on each router | The default stays wrong, and a file doesn't follow a neighbour's addresses |
| In the network file | An address change would be a topology edit, which needs an administrator and touches every shard. The file's format is also fixed |
| Ask the kernel's neighbour table | It knows only of next hops that traffic has tried, says nothing of management ports, and would be a second path again |
| Let the cluster lower the routes | Verdicts would rest on tables that no client sent, and the cluster would have to know vendors' formats |
| **An operation, `set_interfaces`, that only agents read** | Chosen. It is durable, exported and restored like any rule, and a switch's credential can write only its own |

These were weighed, not built. `import` now builds its directory from the same declarations, so a fact that they lose fails its tests too.
The agent hands its commands' output to the importer's reader under the dumps' file names, so a new dump needs one line in the agent.

Agents poll for what has changed since a cursor. A request that waits for news would be quicker, but holds a connection to the leader for each
agent. The pause grows with the network, to keep the cluster at 100 requests a second: a minute at 6,000 switches. The usual harm of being behind
is a needless unmodelled route, so one of those cuts the pause short. A shut port keeps its IPv6 addresses in the declaration, or each flap of an
unnumbered link would make its neighbour doubt it.

With an empty base nobody has said which ports are for management. The first idea was to apply `import`'s rule for `eth0` once all switches had reported.
But until then the default route delivers everything, and taking it away is a black hole that pages. So the first agent presumes that the others are like it.

## What the comparison found

Three routers get random routes, next-hop objects, rules, addresses and filters, five times over, and what their agents have reported must equal a fresh import.
Writing that, and the same comparison on the FRR fabric, showed more differences:

- `ip rule` prints a table's name from `rt_tables`, and netlink gives routes its number. The agent looked such a rule up in an empty table.
- Zebra tells of no `local` or `anycast` route, so those now come from the kernel even with `--fpm`.
- The agent passed over the flag that the hardware has refused a route, and declared every loopback local.

## Switches with no agent

A cluster can't tell an imported base from a written one, so every switch counts. It must tell an agent from other sources, or a timed replay that leaves
some switches out would blind them. An agent is known by a timed resync with interfaces. Each new agent restarts the others' blind time, so a roll-out
that keeps moving pages nobody, while the gate is closed throughout.

## What is only noticed

`tc` actions, lossy qdiscs, BPF programs on `tcx`, IPVS and the legacy tables for bridges and ARP become unmodelled rules. The last three have no notifications and are polled, so
for up to 200 ms a progress report can cover a change that hasn't been seen. BPF programs on netfilter's hooks, a NIC's own filters and static neighbour
entries are still unseen.

## Who may speak FPM

Zebra speaks it over TCP only, so the agent looks up the far socket's user in `/proc/net/tcp`. A closed socket is listed there as root's, so
only an established one counts: otherwise a sender could write, close, and be believed.

## Reference

The details that the manual leaves out, as of 413c3f24.

### One agent for each switch

Each resync is a claim to the switch. It names the agent's host and process in a `delete_unmodelled` that alters nothing. The latest claim in the log is the owner's,
and the cluster ignores progress reports from before it. An agent exits with status 2 in these cases:

| when | what to do |
|---|---|
| At its start, the router has more of another switch's [addresses](../docs/agent.md#neighbours-and-management-ports) than of this one's, or none of this one's. Addresses that several switches have don't count | Check `--switch`. If the router was renumbered while no agent ran, or a wrong one reported first, start once with `--renumbered` |
| At its start, another agent goes on reporting for about 4 s | Stop one of them |
| Another has claimed the switch since: they started together, or this one was cut off. It notices at its next report, or within 10 s, however much the other has reported. A refused report leaves the switch blind until the owner's next comparison | Stop one of them |

### What it reports

| what | how it is followed |
|---|---|
| Routes, with their next-hop groups expanded | rtnetlink. One message is one change |
| Links, addresses, VRFs, `ip rule`s, forwarding and `rp_filter`, nftables, IPsec policies, `tc`, a deleted next hop that is in use | Any event makes it read everything again, since the kernel drops some routes without a message. Routes that change meanwhile are still reported one by one |
| `iptables-legacy`, the other legacy tables, IPVS, BPF programs on `tcx`, XDP and netfilter, a NIC's own filters, `nexthop_compat_mode` | The kernel announces nothing, so they are polled five times a second, or less often if that would take a tenth of a core. A change counts from when it is seen |
| IPv6 routes and members of nftables sets that expire | It reads everything again when the first does, within the same tenth of a core |
| Lost messages | It reads everything again |
| A dump that fails, or takes over two minutes | It logs that and keeps trying, with pauses of up to 30 s. The switch is a blind spot meanwhile. At its start it exits instead, after three tries |
| Its links' subnets, and loopbacks that are new | It declares them [local](../docs/faults.md#local-prefixes), and ends that for one that is removed, or whose port an edit has made an edge port |
| A bridge for containers, such as `docker0` | While the network lacks it, and its members are only `veth`s that it lacks too, its subnets are declared like a link's, as `bridge VRF PREFIX` |
| Neighbour entries | Polled like the legacy tables. A route is unmodelled from when its gateway has failed to answer until it does or its link goes down, or while that has a [static entry](../docs/import-reference.md#unmodelled-routes) that can't be confirmed, and while an EVPN next hop lacks its forwarding entry, or has a MAC address that the far end lacks |
| Gateways that are cut off | As for `import`, a route is unmodelled while its gateway may be on a dead member of a bridge. So is a multipath route, once the cluster has had a next hop's far port down for 2 s while this end has a carrier |
| `disable_ipv6`, `force_forwarding`, `disable_policy`, `disable_xfrm`, `arp_ignore`, `arp_filter`, `arp_announce` | With each reading. The kernel announces no change of the last five, so they are seen by the next comparison |
| `seq` | It continues from the cluster's, and begins with a resync, which sends the whole tables. It keeps nothing on disk |
| Time | Each change has the time at which it was read, by the cluster's clock. That is measured every 10 s, and no step of the router's clock moves it. Progress is reported every 10 ms |
| A change too large for a line, such as a million routes | It goes in pieces, under an unmodelled rule, so their verdicts are `unknown` |
| An outage | Changes wait, up to 100,000 operations. The oldest are then merged into one |
| A refused report, or a restored log | It sends a report again whose `seq` a gated change has taken. Otherwise it resyncs. After a restore it keeps its own `seq`, so the resync skips the lost changes, and their time counts as unknown. It also skips what an earlier agent left held |

Every state that the agent reports is one that the router had, or lies under an unmodelled rule. Sometimes a state comes and goes unseen:

- No agent was running, the kernel dropped messages, or changes were merged.
- Within one reading, which takes tens of milliseconds on a small router, several interfaces or settings changed, one changed twice, or a route changed between two changes of an interface. A bridge's member that is no port of the network, and has no address or route, such as a container's `veth`, doesn't count as an interface here.
- One of several routes with the same metric was replaced, and the message doesn't say which.

The agent then sets an unmodelled rule for all headers, and deletes it, dated at the two ends of that time where it knows them. Those changes have the key `unchecked` in their `meta`, and the first is `unknown`.
The whole difference follows as one change, with a firm verdict. If something other than routes changes during every reading, the rule stays until that ends.

With `CAP_SYS_ADMIN` it sees every BPF program on netfilter's hooks. The kernel doesn't say which network namespace one is in, so it counts unless only processes in other namespaces have it open.
Without that capability it asks `nfnetlink_hook`. If the kernel lacks that too, but can have such programs, as from Linux 6.4, the switch is unmodelled. If the router never has one, say so with `--no-netfilter-bpf`.
With `nexthop_compat_mode` at 0, all the kernel's routes by next-hop objects are unmodelled.

The router never waits for the agent: its sockets are read by threads that do nothing else.

### Neighbours and management ports

A next hop is followed only to a switch that has its address. So `import` and the agent declare each switch's [interfaces](../docs/formats.md#interfaces), and the agent
asks the cluster for the others'. It asks every 10 ms for each switch in the network, at most five times a second, and sooner when a rule of its own becomes unmodelled.
A neighbour that gives up an address is noticed that late. One that has declared nothing is taken to have any address.
A port with `arp_ignore` or `arp_filter` is declared a second time, as `eth1 (ARP for its own)`, `eth1 (ARP by the route back)` or `eth1 (ARP in its subnets)`, so that its neighbours know which gateways it answers for.
Likewise there is `eth1 (may drop neighbour discovery)`, `eth1 (used with no carrier)` under a static multipath route, and `vx (at 02:00:00:00:00:01)` for each MAC address that a VXLAN device takes frames for, or that a port has changed to.
A device in a bridge has `vx (in br)`, and the bridge has `br (takes 02:00:00:00:00:02)` for its own address and those on top of it. A port that sends ARP requests from others than all its addresses has `eth1 (asks from 10.0.0.1)`, or `(asks from none)`.
There are also `10.0.0.2 (has no local route)`, and for a tunnel's end `10.0.0.1 (sends to port 4789 from 32768-60998 with DSCP 0-0)`.

A port keeps the role that `import` gave it, even while it is gone. With no base, `import`'s [rules for `eth0`](../docs/import.md#cabling) are applied to the switches that have reported so far.
`--management oob0,oob1` names the management ports instead, and `--management ''` says that there are none.

### Routes from FRR

With `--fpm 127.0.0.1:2620`, routes come from zebra instead of the kernel, except those for the router's own addresses and those in tables that only an `ip rule` names, which zebra doesn't send on connecting.
A change in a table that is no VRF's makes the agent read everything again. Start zebra with `-M dplane_fpm_nl`, and
configure `fpm address 127.0.0.1`. Use this where the kernel isn't the forwarding plane. Where it is, believe the kernel.
Only root, the agent's own user and `frr` may connect. If zebra runs as another user, give it in `--fpm-user`.

One frame is one change. While zebra is away, or has yet to connect, the switch is a blind spot. Its routes stay as last reported, under an unmodelled rule, so
verdicts that rest on them are `unknown`. FPM has no mark for the end of the table, so the agent takes it to be whole once it has grown by no more than 100 prefixes in 3 s, and then reports the difference.
Throughout that time zebra must answer `show fpm counters json`, and not find its buffer full. The agent asks on the socket that `vtysh` uses: the one that zebra's process listens on, or else `/var/run/frr/zebra.vty`.
`--fpm-vty PATH` names another. With `--fpm-vty none` it doesn't ask, so a zebra that stalls in its sleep can seem to have sent all.
Time in which zebra is stopped, at work, or waiting for a core or a disk doesn't count, if the agent runs as root in zebra's PID namespace.
If the kernel has routes of FRR's protocols that zebra hasn't sent, it waits up to two minutes longer for those.
A route is unmodelled until zebra has sent its next-hop objects, and meanwhile stays as it was last reported. With `no zebra nexthop kernel enable` it never does, so add `no fpm use-next-hop-groups`.
