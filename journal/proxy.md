# The P4Runtime proxy

## The problem

hopcheck spoke no controller's protocol, so each operator had to write translation, mirroring, numbering and rollback.

## What was decided

Only the chosen design was built. The others were weighed on paper.

| question | chosen | the others |
|---|---|---|
| How is a batch ordered? | Each update is gated, and forwarded once it is clear. One that is turned down is tried again after the rest | `plan`, which finds orders that this misses, but costs a search for each batch |
| When does a round go to the switch? | Each part as it becomes clear | Once all of it is. Two switches' rounds can interleave in the log, and would then wait for each other |
| Can a switch have several writes under way? | No, so each is worked out on entries that the switch has | On top of pending ones, which would all have to be worked out again when one fails |
| What mends a doubt? | Reading the switch, and a resync | Working out what a lost write did |
| What if there is no verdict? | `enforce` rejects | `unknown = "forward"` lets repairs through an outage, but also a loop. So it is off |
| Who ends a killed proxy's pending changes? | Its successor's resync | Time, as at first. Overlapping writes then stood for 30 s, and the tests took 78 s instead of 23 |

## The tests

`cli/proxy/random.rs` has four controllers write to switches that delay, reorder and fail updates and lose answers, while the proxy and the leader are killed. After each round the cut must
do what the switches do, by a second reading of their entries. The from-scratch checker judges every state that they had. Observed, 22 to 43 of about 470 installs a seed made a fault, in the first two seeds.
Enforced, none of about 400 did, in 25 seeds.

## A record that was out of date, with no blind spot

Its author listed four ways: a write that timed out lands late, the proxy is down, an outage has made it drop reports, and a port's change waits behind a write. All had one cause. A proxied switch was no source,
so the cluster took silence to mean no change. Now the proxy sends progress reports, whose time moves on only while `State::is_complete` holds. `cli/proxy/blind.rs` has the cases.

| question | chosen | the others |
|---|---|---|
| How does the cluster learn of a doubt? | Progress stops | An unmodelled rule, which a dead proxy can't send. A lease, which is wrong for as long as it lasts |
| When can a write that timed out land no more? | When the switch answers it, so the call stays open | After a guessed time |
| And one whose connection broke? | After `late_write_ms`, which is an assumption: we know of no call in P4Runtime that waits for an abandoned one | Vouching only for the moments of repeated readings. It is exact, but a reading would wait for a write that waits for the gate, which waits for the reading |
| Does an enforced write stop the progress? | Only after 25 s. Until then it is pending, and others wait for its install | At once, and the gate would wait for the very switch that asks |

The cost is 50 progress reports a second for each switch, and 10 s without firm answers after a restart of the proxy. A resync after a restore and TLS towards switches were tested for the first time, and worked.

## Speed: the target is not shown to be met

The target is 25 ms added at p99, with 6,000 switches and 20,000 writes a second. `crates/proxy/examples/wave.rs` measures that. It had only four cores for the cluster, the proxy, the switches
and the controller together, on a machine whose load was 50 to 560. One run each, with a release build of the cluster and the proxy:

| writes a second | direct, median and p99 | observed | enforced |
|---|---|---|---|
| 2,000, at a load of 560 | 1.1, 5.6 ms | 11, 136 ms | 130, 480 ms |
| 5,000, at a load of 56 | 1.3, 8.0 ms | 9.8, 98 ms | 71, 330 ms |
| 20,000 | 8, 14 s | 15, 23 s | 16, 31 s |

The last row says only that the cores were too few even with no proxy. At 5,000 the proxy took about 0.8 of a core and 550 MB, so about 160 µs a write, and the log nodes 1.6 cores.
A short profile of those had the thread that tracks faults on top. Nothing has been tuned.

A new proxy asks for each switch's last `seq` by itself, 32 at a time. In its first seconds, 204 and 1,408 of 6,000 enforced writes then missed their deadline in two runs, and none in another.
That queue is the likely cause, and one cut for all switches would spare it. Dialling all the switches at once left many unread at first, probably since they shared one listener.

## Forwarding tables by gNMI

Their changes are dated by the switch's own times, and its progress is held back by `gnmi_delay_ms`, or there would be alarms for states that never were.
The author left no record of other options. [A second model tried it](release-check.md#from-the-manual-alone).
