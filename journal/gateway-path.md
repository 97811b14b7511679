# Carrying a million changes a second through gateways

All figures are from one 32-core machine that other builds and benchmarks were using, at the load
averages given, so they show direction more than size. The trace has `larkspur`'s 6,000 switches, Zipf
distributed, each on its own connection, and an empty base, so that the engine costs little. There are
two gateways of four threads each.

## The shape

With 6,000 connections, a change is usually alone in its message. The cost is then system calls, wake-ups
and cache misses, not parsing. So each gateway thread has its own runtime, core and link to the leader,
and a change crosses no thread. Batches form by themselves: the busier a thread, the more each read finds.

| changes a second | gateways' CPU for each change | p50 | p99 | load |
|---|---|---|---|---|
| 20,000 | 120 µs | 2.3 ms | 7.2 ms | 42 |
| 500,000 | 15 µs | 14 ms | 57 ms | 20 |
| 1,000,000 | 8 µs | 65 ms | 727 ms | 16 |
| one `submit` of 3 million, first version | 3.9 µs | | | 85 |

So a gateway's CPU says little about how near its limit it is. At a million, six of the hottest switches
had p99s of 162 to 796 ms, and the rest about 220. A later run with eight client processes filled the
machine, and was worse. A shared multi-threaded runtime was not built.

Changes travel as their JSON text, not as typed protobuf. In the profile no parsing function had 1% of the
time, and there is one parser and one set of error messages. A line is kept as text until it is answered,
and parsed again if a new leader needs it, which saves a copy of every change.

## What was slow

- **Lines in flight were in a hash map.** Three functions that did little but look one up had 19% of the
  profile. Lines leave in nearly the order that they come, so they are now in a ring, with a tree for the
  few that stay. The client's B-tree went the same way.
- **The link's task yielded after each 1,024 lines**, to be fair to other clients. With 750 busy connections
  on a thread, a yield lasts a whole round of them, which capped the thread's rate. It now works for as
  long as its last break took. Together with the next item, p99 went from 411 to 57 ms at 500,000 a second,
  and from 2,512 to 727 ms at a million (one pair of runs each, load 16 to 23).
- **An acknowledgement had a write of its own.** It now waits for its verdict, [at the leader](commit-path.md).
- **Every new link and every question began by encoding and decoding the network**, all 200,000 links of it,
  which lay on the path of each failover. A process now remembers the last one as bytes. `hopcheck status`
  took 174 ms before (load 85) and 34 ms after (load 100), of which 10 is starting the program.

## Half a million a second with real verdicts

`peer --scale 0.3 --broad 0` at 500,000 a second had a p99 of 410 to 460 ms on a quiet machine, and no process looked
full. A trace of each stage at 300,000, on 20 cores of a busy one, had under 20 ms of 300 in the log. The rest was 20 to
50 ms at *every* hand-over between two tasks of a client or a gateway. A busy thread batches by falling behind, until a
round of its connections is long enough to be cheap, and each hand-over then waits a whole round. There were about twelve.

Wrong guesses, one run each at 300,000 on the busy machine, where the same build's p99 ranged from 574 to 1,430 ms:

| | p99 |
|---|---|
| Poll the sockets only when no task is ready | 615 ms |
| Tokio's other scheduler, which runs a woken task next | 992 ms; 1,024 with the above |
| Reno for BBR, in case pacing held the links | 414 ms, with the same stages. `ss` showed the log's links unhindered |
| No huge pages, and no memory given back | 1,019 ms |

What worked, on the quiet machine. Each pair is three alternating runs of 2 or 3 s:

| | rate | p50 before, after | p99 before | after |
|---|---|---|---|---|
| A switch's own connection leaves HTTP/2 out, and is one task at each end | 350,000 | 113, 61 ms | 206, 242, 254 | 123, 137, 144 |
| | 500,000 | 287, 188 | 615, 623, 2,264 | 1,114, 1,609, 1,682 |
| The leader decodes a message when it places it, not 16 messages earlier | 500,000 | 107, 92 | 223, 227, 1,029 | 190, 196, 253 |
| A gateway thread serves its link every few tasks, with no hand-overs on it | 375,000 | 53, 40 | 97, 119, 176 | 88, 93, 100 |
| | 500,000 | 132, 72 | 272, 610, 873 | 164, 185, 456 |

The second row is the leader's one thread being full on a slower host: it answered 431,000 to 455,000 a second, and the
queue then falls unevenly on the gateways' threads. The bare connection also took a gateway from 155 to 100 MiB.

So 375,000 a second holds at 100 ms, just, and 500,000 doesn't. There the simulated switches have 7 cores, the gateways 5,
the verifiers 7 and the log 3, and I take the leader's thread to be nearly full, at about 2 µs a change. A third gateway
gave a p99 of 112, 113 and 187 ms at 400,000, before the last row. Next I would have gateways send a step's encoding and footprint,
so that the leader never decodes it.

## Progress reports

6,000 sources that report every 20 ms are 300,000 messages a second, fifteen times the wave. They kept
4.4 cores of gateway busy, with a flat profile: half kernel, half HTTP/2 and cache misses. Four client
processes were too few to send them (p99 102 ms), and eight were enough (p99 44 ms, with reports delayed
by up to 30 ms, load about 20).

A report names its switch's last `seq`, so it is true on any connection. On a machine too small for a
message each, `replay` sends them together and says so. `bench` never does, since real switches can't.

The same fact lets a report go with no connection at all. Each is now a signed datagram of 40 bytes, from a socket
of the switch's own, and one a second goes on the stream to learn whether the rest arrive. On the full timed wave the
gateways then used 1.2 to 2.6 cores in all, changes included, and none was dropped with a 4 MiB buffer. Two other ways
weren't built. A bare TCP stream for reports keeps a read and a wake-up for each, and doubles the connections. Reporting
every 30 ms saves only a third, and leaves nothing of the 50 ms wait for a report's own delay.

## Push-back

A call is read only while it has room, and calls take turns of 256 lines towards the leader. A lone client
that sends one change at a time had a median wait of 4.7 ms on an idle cluster, 8.4 ms beside a `submit` and
a `watch` whose readers had stopped, and 23 ms beside a flood of 3 million (load about 100). What is left
of that is the flood's window, which waits in the leader's queue. Held lines are outside the window, or a
file in reverse order would never finish.

With every verifier paused and 3 million changes offered, each gateway grew to 575 MB, and all were answered
afterwards. Most of that was HTTP/2's receive windows, and thousands of calls could each fill one. The options, on paper:

| | |
|---|---|
| Small windows | They starve the hottest switch, and `hyper` can't resize one |
| Never read a connection whose calls are full | That stops its pings too, so a slow reader would be cut off |
| **The same, but only once all connections' backlogs pass 128 MiB** | Chosen. A body says when it is behind by standing in for its task's waker |
| Make large messages wait for memory | Half-read ones would wait for each other. **They are refused**, and clients try again |

Offered 1.2 million a second for 4 s, on the busy machine, the cluster answered 490,000 a second until all 4.8 million
were done, with gateways of 723 and 706 MiB and a leader of 597.

## Loading

The client only cuts the file into 2 MiB blocks. A gateway parses up to 16 at once, and hands the leader
entries that are ready for the log. For `larkspur`'s 48 million rules (5.1 GB of JSON, gzipped), the blocks
were all durable after about 20 s and 70 core-seconds of gateway, and the shards were built after 41.5 s
(load 64).
