# Searching the history

"Who touched 10.1.2.0/24 yesterday at 14:05?" meant bisecting positions: steps had no time and no sender, and could be
read only in order. The aim was any mix of switch, prefix, result, sender and time in under a second over 50 million changes.

Timings are from a shared 32-core machine at a load of 25 to 55, so they are noisy. Files were in memory.

## Where the time and the sender go

| option | |
|---|---|
| Fields in the binary form of `Change` | Every stored step changes format, and every replica is sent what it doesn't need |
| A stream of pages of its own | Each file's summary has an array of three streams, so the manifest changes too, and a hit reads two pages |
| **After the step in its record** | An old record simply ends sooner. LZ4 folds the repeats |

In the log a batch has one time, which it had already, and its senders in runs. Times aren't forced to rise: one leader with a
clock a year ahead would then date every later step. So time is a term of the index like any other, and a time's
position is a search for the latest step up to then.

## The index

`time_search` records the `larkspur` wave with a sender for each switch, and asks for the first 100 hits.

| query | [scanning](../experiments/search-by-scan), 15 million | index, 15 million | index, 50 million |
|---|---|---|---|
| The latest | 0.1 ms | 0.2 ms | 0.2 ms |
| The quietest switch | 5.6 s | 75 ms | 56 ms |
| One prefix, exactly | 1.1 s | 61 ms | 26 ms |
| One prefix, in the first minute | 6.8 s | 61 ms | 99 ms |
| An IPv6 host on the busiest switch, with no hit | 7.2 s | 76 ms | 142 ms |
| The busiest switch from the next busiest's sender, with no hit | 6.8 s | 84 ms | 151 ms |
| All IPv4 on the quietest switch | 7.1 s | 115 ms | 104 ms |

Up to about 45 ms of each is the open segment, which is scanned.

Bloom filters for each page weren't built. A busy switch is in every page, and so is a busy sender, so the last query but one would
be a scan. They can't answer "inside this prefix" either. Lists of positions can be intersected before any page is read.

## What it costs

`time_ledger --scale 0.1 --millions 6 --rate 1e9`, three runs each, against 8139b30:

| | seconds | CPU seconds | longest apply | MB |
|---|---|---|---|---|
| Before | 4.1-5.0 | 7.9-9.1 | 14 ms | 331 |
| Index made by the thread that writes the segment (two runs) | 5.5-5.6 | 9.6-10.6 | 207 ms | 396 |
| Made on a thread for each segment, with the sorting of its rules | 4.7-5.5 | 12.5-14.6 | 22 ms | 396 |

The first try made the writer the bottleneck at 1.1 million changes a second, and applying then stalled behind it. The second also
moves other work off the commit path, and its CPU includes that. It is under 1 µs more for each change, or 2% of a core in the wave.

## The console

It held a `watch` open in each tab, and a browser has six connections to a host, so a seventh tab hung. Sharing one stream between
tabs needs Web Locks, which plain HTTP to another host doesn't get. It now asks for a bounded `watch` each second, and fills gaps from the search.
