# One feed for all watchers

Each watcher had a link to the leader, which read the ledger for it on a thread of its own. Now a gateway follows the leader once, and keeps the last 16 MiB.
A watch still begins on its own link, so the leader vets its cursor as before, restores included. It moves to the feed once that reaches back to it, and back if it falls behind.
Entries gather for 0.2 ms for each watcher, up to 25 ms.

Beside 300 watchers, with `larkspur` at scale 0.2 and 20,000 changes a second, on an idle machine of 32 cores, in three alternating runs:

| | the wave's p99 | until a watcher has a verdict, p99 | gateways, µs a change |
|---|---|---|---|
| A link each | 36, 20, 20 ms | 261, 103, 90 ms | 275, 297, 294 |
| One feed | 8.1, 8.6, 9.0 | 43, 46, 47 | 163, 170, 174 |

A page was still encoded for each gRPC watcher. Doing that once took the gateways from 319 allocations a change to 19, and to 142 and 144 µs, beside 107 with no watchers.
Those two runs had the new engine (6673cd5f), with which the wave's p99 was 22 and 25 ms beside the watchers, and 19 without.

On four busy cores at 2,000 a second, in one run each, the leader went from 888 to 323 µs a change, and from 8,453 bytes sent to 519.

| instead of | why not |
|---|---|
| Joining the feed only at its end | Watchers that overload the leader stay behind the end for ever |
| Starting the feed at its first watcher's cursor | One that began in the past would hold the others back |

Equal diffs, traces and searches share an answer at each gateway. Nobody joins one that is under way, which may lack a change that they saw acknowledged.
Audits were shared there too at first. But the leader does that already, and two queues in a row can cost a third audit's wait. What the sharing gains wasn't measured.

Not built: followers serving the past. Traces, searches and old verdicts are still read by the leading node.
