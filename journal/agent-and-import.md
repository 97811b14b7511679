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
