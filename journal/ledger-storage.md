# The ledger: sorted immutable files instead of a key-value store

**The problem.** Each log node must take a base of 45 million rules well inside 60 s, then up to a million changes a
second without a stall, since a commit waits for the apply. It must give the tables of any key range at any retained
position, and answer repeats and cuts for 50 million changes. The starting design suggested `fjall`, on a trial of
2.1 million changes a second.

All figures here are from one shared 32-core machine. The first comparison ran while it was nearly idle, and the rest
at load averages of 30 to 60, so they are pessimistic and their longest waits include the scheduler's.

## fjall against sorted files

`experiments/ledger-on-fjall` gives both the same work: 45 million rules switch by switch, 10 million changes that each
write a route, a step and a (switch, seq) entry, and one scan in key order. fjall 3.1 had its default options, three
keyspaces, batches of 1,000 and no journal syncs. One run each:

| | fjall | a 60-line sketch of sorted files |
|---|---|---|
| base | 156 s | 2.3 s |
| changes | 148 s (67,000 a second) | 0.4 s |
| longest batch | 1.1 s | 110 ms |
| scan | 21 s | 8.0 s, waiting for its writers included |
| CPU in all | 640 s | 28 s |
| disk | 1.9 GB | 0.6 GB |

The comparison flatters the sketch: it starts a thread for each file with no back-pressure, never compacts, and sorts no
(switch, seq) index. fjall wasn't tuned either, and its bulk ingestion wasn't tried, since that needs sorted input, and
sorting is the sketch. But it would have had to gain 15 times, and three things don't depend on tuning:

- It writes a journal, although the log is one already.
- It has the latest state. Tables at a past position would need versions in the keys, or a second store.
- A value spells its ports once for each rule. A block with a dictionary spells them once.

With files that never change, a snapshot is hard links, a peer is sent only the files it lacks, and retention is `unlink`.

## Choices within that

- **A segment holds its steps and also their sorted effect.** With checkpoints and steps alone, each of 16 shards would
  decode the 10 million or so steps since the checkpoint, at the measured 0.5 µs each. With a run in each segment a shard
  reads its own blocks, and decodes the steps of a segment or two. This was reckoned, not built.
- **Checkpoints are whole, not levelled.** `larkspur`'s 48 million routes and its filters are 111 MB, and merge in a
  few seconds. That is cheap enough to do every 64 segments, and each one is a place to cut history.
- **Skipped seqs aren't stored.** A segment has the cut at its start. A seq that the switch went past in that segment,
  and that has no entry there, was skipped.
- **The ledger syncs nothing for durability**, and throws its folder away at each start. There is then one recovery path,
  the log's snapshot, and it runs at every start.
- **Retention counts elapsed time, not the latest time.** With the maximum of the leaders' clocks, one leader a year
  ahead would freeze the clock, all history would look inside the rewind window, and the disk would fill.

## A wrong guess: a list of items

Blocks of rules began as one list of an enum: a prefix, a route, a deletion or another operation. That is 5 bytes a route
on disk, but 40 in memory, and a merge holds a block of each of some 70 files. The profile of a restart was page faults
and `memmove`. Columns (rows, and cells of 8 bytes), with route blocks half as large and filter blocks an eighth:

| `larkspur` | items | columns |
|---|---|---|
| base | 9.4 s | 5.4 s |
| 16 shards at once, right after it | 27 s of CPU, peak 3,228 MiB | 8.7 s of CPU, peak 726 MiB |

## Where it stands

`crates/ledger/examples/time_ledger.rs`, with snapshots every 128 MiB as the log takes them, and batches of 500 offered at
a million changes a second. It stores no exceptions, and checks one switch's tables and 100,000 repeats.

| | `larkspur` | `mesh` | `wan` |
|---|---|---|---|
| routes | 47.9 million | 47.2 million | 54.4 million |
| base applied | 5.4-10.5 s | 8.1 s | 8.9-11.3 s |
| histogram right after it | 1.7-2.0 s | 2.0 s | 11-15 s |
| 16 shards at once, right after that | 0.6-1.3 s | 1.3 s | 0.1-3.7 s |
| checkpoint | 111 MB | 124 MB | 16 MB |
| changes applied | 60 million in 62 s; at worst 20 million in 26 s | 5 million in 5.2 s | 5 million in 5.2 s |

On `larkspur`:

- Applying takes about 1 µs a change on the log's thread. With segments, checkpoints, snapshots and the benchmark's own
  reading it is 1.7 to 2.0 cores at a million a second, where the aim was one. The profile is flat: `memmove` 13%,
  LZ4 11%, sorting 6%, and decoding and encoding each step again spread over the rest. Copying a step's bytes out of the
  entry, and taking the digest from them, is what to try next.
- An entry's apply took 0.9 ms at the 99th percentile and 27 ms at worst over 60 million changes and their checkpoints.
  In the worst run, at a load average of 58, it was 4.8 and 37 ms.
- Told to keep 10 million of those 60 million, it stayed between 0.9 and 1.6 GB on disk, and 173 and 293 MiB in memory.
- A restore takes 0.06-0.4 s. Then 16 shards at a position in the middle of the history take 1.6-3.8 s, a cut 11-19 ms,
  a million verdicts 0.5-1.7 s, 100,000 repeats with their verdicts 0.3 s, and one switch's tables 1.8-3.6 s.

Three costs remain:

- `wan`'s base comes router by router, so each prefix is spread over some 50 files, and the first merge pays for a key
  with every rule. Letting runs that share a key bypass the heap took the histogram, with the checkpoint beside it, only
  from 25 to 19 s of CPU. After the checkpoint the same scan takes under a second.
- Every shard is sent every filter. They are 7 of the 55 million rules that 16 shards read.
- One switch's tables are a scan of all of them, since files are in key order.

## What the tests found

The comparison with a plain model passed 1,500 seeds. The damage test found that a file overwritten by another whole
ledger file passed the check before a snapshot, which trusted the file's own trailer. It now uses the root that was
written. On a 60 MB file system that was enlarged after 12 s, the apply waited 8.3 s, went on, and the final checks passed.

## Reference

The details that the manual leaves out, as of 413c3f24.

### The ledger's files

Files are written once and never changed. They are in `DATA_DIR/ledger`, and the log's latest snapshot has hard links to
them, so keep the whole data folder on one file system. `du` counts them once.

| file | holds |
|---|---|
| `N-HASH.segment` | A stretch of the log, of about 32 MiB in memory: its steps with their times and senders, the steps that the gate turned down, an index of both for [searches](../docs/history.md), the verdicts other than `safe`, late findings, the gate's [shelved attempts](gate.md#retries), the cut at its start, each change's position and hash by (switch, `seq`), and its last write to each rule, in key order |
| `N-HASH.checkpoint` | The network, the intents and all tables after segment N, in key order |
| `manifest`, in snapshots only | The latest cut, how far verdicts are stored, small named values such as the shard map, the list of files, and whether any rule has had `decap`. If an older one doesn't say, the tables are read for that at the start |

The tables at a position are the checkpoint before it, the segments since, and the steps of the last part of a segment,
merged as they are read. A shard reads only the blocks of routes that its range and the prefixes covering it lie in. A
checkpoint is written, in the background, after 64 segments, or sooner if they hold a quarter as many rules as the last
checkpoint or a quarter of `max_mib`.

Memory doesn't grow with rules or history. It holds the open segment, at most six that wait to be written, a cache of
24 MiB of blocks, up to 64 MiB of filter for each of four kinds of shelved attempt, and for each running read one block of each file that it merges.

### Format

A file is a run of LZ4 blocks of [postcard](https://postcard.jamesmunns.com/wire-format) data, the last of which is the
root, and then a trailer of seven little-endian 64-bit words:

| word | meaning |
|---|---|
| 0-3 | The root's offset, stored size, plain size and XXH3 checksum |
| 4 | The format version, 3 |
| 5 | `hcledger` |
| 6 | The XXH3 checksum of words 0-5 |

The root lists every other block in the same four numbers, so its checksum, the `HASH` in the name, covers the whole file.
Format 1 lacks times, senders, turned-down steps and the index, which format 2 adds at the end of each step's record and of the root.
Format 3 adds the shelves at the end of the root. Both earlier ones are read as they are.

Rules and steps are stored in the model's binary form. A release may add variants at the end of an enum. Any other change
to those types needs a new format version, and a reader for the old one.

### Versions

Every stored format begins with a version, which is checked when it is read.

| what | its version is | one that is unknown |
|---|---|---|
| The log's segments and snapshots, and backups | In each file's first frame | Keeps the node from starting |
| The ledger's files | In the trailer | Keeps the node from starting |
| A log entry | Its first byte | Stops the node |
| A small named value, such as the waivers, the time state or a revocation | Its first byte, or its third in the gate's values that 0.4.0 stored with none | Stops the node that reads it |
| The shard map | Its first byte | Is dropped, and the ranges are cut afresh |

### Failures

| what happens | what the node does |
|---|---|
| A crash or a power loss | Empties `DATA_DIR/ledger`, links the snapshot's files into it, and applies the log's entries since. Only the log and its snapshots need to be durable |
| A block fails its checksum, or a file is missing or unreadable | Fails that read, so nothing damaged is served, and stops. When it is started again it rebuilds the file from the log, or takes a snapshot from a peer |
| The disk is full | Logs a warning and tries the write again until there is room. Once six segments wait, it applies no more entries. Nothing is lost. Free some space, or lower `max_mib` and restart the node |

A file is read back and checked in full before it first joins a snapshot, and the log checks the snapshot at each start.
Once a day each log node also reads all its files, at 32 MiB/s or less. If it finds damage it logs an error, waits until
all the other log nodes are whole, and stops, so that its next start mends it. A sole log node only logs the error: replace it with a backup.

### Timing it alone

```sh
cargo build --release -p hopcheck-ledger --example time_ledger
target/release/examples/time_ledger /tmp/ledger   # records larkspur and 20 million changes (1 GB)
target/release/examples/time_ledger /tmp/ledger   # applies them, reads them back and prints the times
cargo run --release -p hopcheck-ledger --example time_search /tmp/search   # searches 50 million changes (5 GB)
```

### Timing it alone

```sh
cargo build --release -p hopcheck-ledger --example time_ledger
target/release/examples/time_ledger /tmp/ledger   # records larkspur and 20 million changes (1 GB)
target/release/examples/time_ledger /tmp/ledger   # applies them, reads them back and prints the times
cargo run --release -p hopcheck-ledger --example time_search /tmp/search   # searches 50 million changes (5 GB)
```
