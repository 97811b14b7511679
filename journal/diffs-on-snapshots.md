# Diffs and traces on snapshots

A model developer wrote this. It follows [diffs of many changes](diffs-of-many-changes.md).

## The problem

Beside 20 engineers, a 10 s wave didn't end. The leader loaded all tables for each diff, two at a time, and went on after the asker had left. On one shard of 15 at full size, the diff of one second of the wave took 131 s, and was incomplete.

Profiles showed three causes beside the load:

1. A switch whose groups or ports were written counted as changed for every class. One second has some 400, so each class was walked through most of the network.
2. A class meets dozens of long ACLs, and its own few entries give each another set. Making those took two thirds of what was left, or 50 ms a class.
3. That second has denies for every destination, so all 300,000 classes shift. No budget could list them, and the diff spent all of its own to find that out.

## Where the earlier tables come from

| option | outcome |
|---|---|
| Replicas keep a ring of snapshots, or each step's inverse | Not built. Either costs every calm second, for a question that is seldom asked |
| Each shard fetches the old rules from a log node | Not built. Any read of the ledger decodes every filter, and this would do so 15 times |
| **Replicas hold a snapshot, and the leader reads once what was written since** | Kept. The position isn't known until the question is put, so it is answered in two parts |

The leader's own way stays, for edits of the network and for shards that are down. So there are two paths, which we would rather not have.
A trace of the latest cut gets its header's rules from one replica, unless that has premises, interfaces or rewrites. Audits and diffs of such plain tables also skip the two to four reads that counted unmodelled switches.

## Figures

`time_sweeps --shard 2 --diffs --every 1`: seed 1, processor seconds for one shard and one second of the wave. They are single runs on a machine at a load of 70 to 110, where everything took two or three times as long as on a quiet one.

| each with those above it | s | prefixes listed |
|---|---|---|
| Before | 131 | 1,942 |
| Only the switches that alter a class, and a small allowance once probes show that it can't be complete | 4.4 to 6.0 | 62 to 336 |
| Single headers once sets get dear | 2.8 | 28 |
| Fewer probes, and no class of a default route | 1.6 to 2.1 | 17 to 880 |

The first two changes weren't timed apart. The allowance was halved after these runs.

**Most of the gain is from listing less.** Such a diff was incomplete before too, but named more prefixes. It now has 12 to 24 groups where it had 4, since it tries each change in turn. A diff that can be complete gets all the work that it did.

## Wrong guesses

- That the changed switches were all of it. With them gone, a class still took 50 ms.
- That work units bound time. A step of a large diagram misses the cache, and takes ten times as long as others.

## What is left

- **T14 is still missed.** [Two full-size runs](sweeps-by-last-hops.md#at-full-size) didn't end in time.
- A diff still costs by the classes that it walks, and not by what differs. Counting all that a wide deny touches would need the sweep to say whether an ACL passes anything.
- A single header can't tell whether all of a prefix shifts, so `partly` is true for such examples.
- Traces of past cuts, and of networks that agents feed, still read every filter on the leader.
