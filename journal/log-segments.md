# The log's own segment files, not fjall

## The problem

Every change waits for a synced append, so the tail of that one operation is in the p99. The store also has to tell a
write torn by a crash from damage, and to run on a simulated disk.

## Options

`experiments/log-storage` times one synced append at a time, in three alternating rounds, on ext4 on a busy machine
(load 43). The ranges are over the rounds.

| | 500 B, p50 | 500 B, p99 | 1 MiB, MB/s | 1 MiB, p99 |
|---|---|---|---|---|
| fjall 3 | 103-195 µs | 473-597 µs | 456-554 | 11-16 ms |
| A file that grows | 152-254 µs | 535-681 µs | 430-1,022 | 2.1-9.5 ms |
| A file zeroed ahead | 98-160 µs | 217-311 µs | 285-418 | 10-12 ms |

## Choice

Segments, zeroed ahead for small writes and left to grow under a bulk load. That takes the best p99 of the first
columns and the best rate of the last. A segment that is half full within 250 ms counts as bulk.

The expectation was that fjall would lose clearly. It doesn't: its median is close, and speed alone would not have
justified 600 lines. What decided it:

- The simulation must see each write and sync, to lose the unsynced ones. fjall does its own I/O on its own threads.
- An LSM tree writes each entry again when it flushes, for data that is appended once and deleted from the front.
- Each frame records where its write began. A bad frame with a later write behind it was synced, so it is damage. With
  none, it may be torn. The rule for two lost disks needs that distinction.

## Details that mattered

- Votes, truncations and purges are records in the same stream. A vote is then one sync, with no rename, and nothing is
  ever overwritten, so a torn write can't harm an earlier one.
- Reusing purged segments would save the zeroing, but needs salted checksums, and gives nothing before the first purge.
- At a start, the last segment is synced before it is sealed. After a SIGKILL its tail may be only in the page cache, and
  a power loss would otherwise leave a sealed segment with a hole.
- Damage to the very last write looks like a torn one. That is safe only because every start asks the peers anyway.

## Reference

The details that the manual leaves out, as of 413c3f24.

A segment is about 8 MiB, and is only appended to. A snapshot's manifest has the size and CRC-32 of each file.
Segments and manifests are made of frames: four little-endian 32-bit words and a postcard payload. The words are the
payload's length, the offset at which its write began, the payload's CRC-32, and a CRC-32 of those three and the frame's
own offset. Each file's first frame begins with the format version, 1. A segment's first frame ends with the log's identity, unless
release 0.5.0 or an earlier one wrote it. Those releases can't open a folder that a later one has run on.
