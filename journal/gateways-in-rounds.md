# What a change costs a gateway

The aim was 2 µs a change, for 1.5 million a second. **It is missed by far.** This is what was tried, and what the cost is made of.

`bench --roofline` gives the figures. "Idle" means an otherwise idle virtual machine of 32 cores, with `larkspur` at scale 0.2 (seed 7101), two gateways of four threads,
and three alternating runs. `perf` counts the system calls, which itself adds a little to each.

## At 400,000 changes a second

Idle, with no broad changes or faults, one replica of each shard, and the old engine. Each row adds to the one above.

| | gateways, µs a change | their system calls | the switches' cores | p99, ms |
|---|---|---|---|---|
| 158edc2c | 15.6, 17.1, 17.5 | 0.62, 0.89, 0.90 | 5.7, 6.8, 6.8 | 187, 58, 85 |
| A quick reader for plain lines, encoding at once, and no allocation for a waiting safe verdict | 15.6, 16.7, 17.0 | 0.75, 0.96, 0.94 | 6.2, 6.8, 7.0 | 115, 53, 95 |
| Rounds of up to 5 ms | 15.4, 15.7, 15.7 | 0.79, 0.81, 0.81 | 6.6, 6.8, 6.8 | 73, 62, 57 |
| The switches send in bursts | 15.9, 14.7, 15.4 | 0.74, 0.81, 0.80 | 4.9, 4.6, 4.7 | 111, 108, 60 |

The host was busy in the first run of the first two rows. The floor was 2.6 to 3.7 µs.

I expected the second row to save a fifth, since parsing was that share of a profile on four full cores. There the quick reader alone took 7.2 µs to 6.3, in one run.
But **a thread with time to spare spends what is saved on more system calls**: it comes round to each socket sooner, and finds less. So the cost follows the number of
visits to sockets, and 15 µs says that the threads had time, not that they need it. On four full cores the same code made 0.2 to 0.3 calls a change, and took 6 to 7 µs.

Visits fall slowly with the length of a round, since most switches are quiet: by the Zipf law that the wave follows, halving them takes rounds of about 25 ms.
A timed report has only 20 ms to spare. What is left outside the kernel is flat, and mostly cache misses on each call's own state.

So 2 µs can't be had with a connection for each switch, where reading and answering one costs 6 to 8 µs. It needs senders that carry many switches on one.
The bursts are the load generator's alone. They spare its cores, their lateness counts towards each wait, and they gained the gateways nothing clear.

| not built | why |
|---|---|
| The gateway tells clients to gather | It changes the API, and rounds get the same for every client |
| Merging a read's messages before handling them; plain writes in place of vectored ones | A few percent each, by the profile |

## At the usual rate

Idle, at 6673cd5f, which has the new engine. The waves lasted 3 or 4 s. The host was busy in the first pair.

| at 20,000 a second | gateways, µs a change | p99, ms | |
|---|---|---|---|
| Untimed | 96, 107, 107 | 85, 23, 19 | |
| With rounds of at least 1 ms | 96, 88, 81 | 87, 24, 19 | Not kept: it saves half a core, but adds 0.7 ms to a p99 that misses its target |
| Timed, with no broad changes | 269, 255, 257 | 75, 68, 65 | |
| With progress datagrams counted towards the rounds | 240, 227, 218 | 68, 66, 65 | Kept, and later [taken out](timed-waves-on-the-new-engine.md#eight-milliseconds) |

So the gateways alone take 2 of the 4 cores that the whole service is allowed. The first trial was one line: a least value for `length_us` in `rounds.rs`.

Rounds of up to 15 ms were tried at 600,000 a second, and showed nothing, since the verifiers answered only about 50,000 a second. They also took 12 cores in the usual wave.
I guess that the first audits after the load were still running, but didn't profile it.

## Frozen gateways

After a freeze of all gateways, the first to wake drew the others' calls. Clients now give the others as long as the shared silence lasted, up to a second.
Idle, for a freeze of 1 s in a timed wave, with the rounds too:

| | waits were back in | the p99 of the first three windows of 250 ms |
|---|---|---|
| Before | 0.75, 0.75, 0.75 s | 628, 396, 192; 611, 367, 156; 594, 349, 138 ms |
| After | 0.25, 0.75, 0.50 s | 313, 87, 57; 601, 362, 152; 426, 187, 58 ms |

Neither had the late blip that once scored 8.5 s at full size, so this doesn't show that its cause is gone. Forwarding the oldest changes first wasn't tried.

## Each interface

`scripts/time-interfaces.py`, on four busy cores. Medians in ms, from one run.

| | one change | 100 | 100,000 | one of 20,000 operations | watching 100,000 |
|---|---|---|---|---|---|
| The bare connection, with its set-up | 4.9 | 6.4 | 512 | 77 | |
| gRPC | 10.9 | 7.6 | 389 | 54 | |
| HTTP | 2.2 | 5.6 | 495 | 91 | 97 |
| Python | 6.1 | 9.9 | 2,322 | 129 | 1,006 |
| The command, with its start | 18 | 19 | 513 | 88 | 79 |

Python was the gap. It now parses a block of lines as one list. In two alternating pairs, submitting went from 2,282 and 2,034 ms to 1,524 and 1,660,
and watching from 1,351 and 958 to 774 and 798. I take the rest to be `json.dumps` and building frozen dataclasses, but didn't profile it.
