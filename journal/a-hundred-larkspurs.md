# The next limit, and a hundred Larkspurs on paper

This page is on paper. Measured figures come from [leader-as-hub.md](leader-as-hub.md) and
[shard-map.md](shard-map.md), and the rest is arithmetic on them.

Later runs are in [five-regions.md](five-regions.md). They bear out both limits, with one change: a replica now drops a foreign filter
in 0.2 µs, so what bounds the rate is the leader's sending of them. Broad steps bound five regions first. The third item below is built, as
[dealing](dealing.md), and so is the smaller step at the end, as [filters' footprints](high-rates.md#filters-by-their-footprint). Groups and ports still go to every shard.

## The next limit: what every shard is sent

Routes divide among shards. Filters, groups and ports don't, because a filter replaces whatever had its id and only the
tables know what that was. They are 6.5% of the wave. Every replica applies each of them, and keeps all of them and the
whole network.

So if a shard needs b for one of those and r for a route, S shards need 0.065 b + 0.935 r / S for each change of the
wave. The first term doesn't shrink. On one machine, going from 4 shards to 9 left the coolest at 30 to 40% of a core at
150,000 changes a second, which is at most 2.5 µs a change, and so a ceiling of 400,000 a second or more however many
verifiers there are. Memory has the same shape: about 70 MiB in each replica for 3,265 switches.

The hottest prefix is a second ceiling. With Zipf traffic it has several percent of all changes, and one thread judges
them in order.

## A hundred Larkspurs

That is 600,000 switches, 4.5 billion rules, 2 million changes a second, and 2,000 broad ones.

| part | today | times 100 | fits? |
|---|---|---|---|
| the leader's core | about 2 µs a change, going by its share of a profile | 4 cores, on one thread | no |
| the ledger's apply | 1.4 µs a change | 2.8 cores, on one thread | no |
| the log's disk and network | about 70 bytes a change | 140 MB/s, sent twice | just |
| what each replica copies | by proportion, 130 MiB at 6,000 switches | 13 GB | no |
| changes that each shard applies | 1,300 a second | 130,000 a second | no |
| a cut spelled out | 6,000 numbers | 600,000 | slowly |

The two that matter most both come of cutting by address alone, which sends every shard every switch.

**1. Cut by region as well.** Regions meet at borders, by aggregates. For a destination inside region A, the other 99
regions hold only covering routes, and behave the same for all of A's prefixes. So a shard of A keeps A's switches, and
sees each other region as a summary at the border: for each border port and set of headers, the ends that traffic meets
there and the ports by which it comes back. One more group of shards for each region judges the outside addresses, and
produces that summary. A change then goes only to its own region's shards, unless it alters a summary, which only a
broad fault or a change at a border does. Such a change is judged in a second round by the regions whose summaries it
altered. A host route that leaks out of its region is the hard case: its shard has to take in the switches that it
reaches, as shards already do for the targets of tunnels. Each replica is then about today's size, and there are 100
times as many.

**2. Keep one order, and move the payloads off it.** Each region has its own log, with today's leader, gateways and
ledger, at today's rate. `seq` never leaves a region. A small global log commits only vectors of the regions' positions,
a few thousand a second: 100 numbers each. The global order is epoch by epoch, and region by region within an epoch, so
a position is still one number and a cut is still well defined. A step that alters no summary commutes with every other
region's such steps, so its verdict needs only the summaries as of its epoch. It costs one more commit, across regions,
which is tens of milliseconds between distant ones. An `after` that names another region, and a gated change that alters
a summary, wait for an epoch.

**3. Share a hot prefix's checks.** Applying a change is far cheaper than judging it. With k replicas that all apply
and each judge every k-th step, the rate for one prefix rises until applying is the limit. The replicas' two paces
already have what this needs: leaving a step, and going back for it.

Without the first, the smaller step is to give filters a footprint: the leader would keep each filter's old `dst`, and
send a narrow one's steps only to the shards that it overlaps. That takes most of the 6.5% away, and nothing of the
memory.
