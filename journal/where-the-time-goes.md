# Where the time goes

The table that decides what to speed up. Add a section after each big change, newest first.

## Method

```sh
scripts/where-time-goes.py target/release/hopcheck larkspur --seconds 40 --seed 8101 --recheck 0
```

It runs `hopcheck bench` at full size (6,000 switches, 48 million rules, 20,000 changes a second), and samples every thread and `status` meanwhile.
The "machines" are the processes of one otherwise idle 32-core virtual machine (AMD EPYC): two gateways, three log nodes, and three verifiers with 30 replicas of 15 shards. The switches run there too.
So the hops are loopback, and no machine is slower than another. Real machines are for the round's third session.

- **Computing, kernel and waiting for a core** are Linux's counts for each thread. We take the kernel's time for sending and receiving, though it also holds wake-ups, page faults and, in `log-write`, the file system.
- **Disk** is the share of samples, 20 a second, that found the thread in uninterruptible sleep.
- **Asleep** is the rest: the thread had been sent no work.
- **A replica has finished** when `status`, asked five times a second, shows it built and at the phase's last position.
- **The wait's limit** is six loopback hops and one `fdatasync`, timed in the same run by `bench --roofline`. The limit of a change's CPU is that run's count of the system calls, syncs and cache misses that a design in rounds of 5 ms can't avoid.
- **The load's limit** is computed: 16 core-seconds to parse and store the rules, over 32 cores.

The sampling takes about half a core, and `--roofline` counts events too. The p99 below is 1 to 2 ms above that of 0.8.0's release check.

## 0.8.0 (63df956a: its code, with the new format's number)

Three calm runs (seeds 8101 to 8103), and one each of the others (8104 to 8106). No answer differed from its label, and none was decided again from scratch.
The timed run exited with 2. That means an overdue late finding, a phantom or a miss, and we didn't keep which. 0.8.0 is known to have the first.

| phase | took | limit | times the limit | replicas finished: half, 90%, last | single requests, p50 and p99 | why the last were last |
|---|---|---|---|---|---|---|
| Load | 23.0, 21.0, 20.9 s | 0.5 s | 42 | 21.5, 22.6, 23.0; 20.1, 20.5, 21.0; 19.1, 20.7, 20.9 s | | More work: the last replica has 1.3 to 1.4 times the mean of rules. The tail is under 0.6 s |
| Calm wave: until acknowledged | | | | | 3.2 to 3.3 ms; 9.3, 8.5, 8.0 ms | Not traced. These waits don't include the engine |
| Calm wave: until the verdict | 436 to 447 µs of CPU a change | 0.44 to 0.52 ms of wait; 13 to 16 µs of CPU | 7 at p50 and 20 at p99; 30 in CPU | All within one sample of the wave's end | 3.2 to 3.3 ms; 11.1, 10.3, 8.9 ms | The log's own tail is 83 to 90% of the p99. The longest waits (81 to 107 ms) are single broad steps, of 76 to 99 ms |
| Its broad changes | | 8 ms, for one pass over all rules | 6 at p99 | | 5.3 to 5.8 ms; 48 to 52 ms | More work: the exact search |
| Gated wave | 467 µs a change | 0.45 ms | 15 at p50 and 180 at p99 | The same | 6.8 ms; 82 ms | Waiting for others: narrow changes wait as long as broad ones (83 ms). The leader's thread is 96% busy |
| Timed wave | 641 µs a change | 30 ms, the reports' own delay | 2 at p99 | The same | 41 ms; 61 ms | Waiting for others: 59 ms of it comes before the acknowledgement, while the leader waits for all sources |
| A lost pod | **No end** 30 s after the wave | As the calm wave | | Half at 14.2 s, the wave's end. 90%: never | **Over half had no verdict** (186,479) | More work: 26,571 exact searches, open for 1.1 s each on average, where a calm day's take 0.8 ms. One of 10 classes was open for 40 s |

How the threads spent the time until 90% had finished, in percent of a thread. The calm rows are seed 8101's, and the other two runs are within three points.

| phase | threads | cores | computing | kernel | waiting for a core | disk | asleep |
|---|---|---|---|---|---|---|---|
| Load | 22 of the gateways, parsing | 2.5 | 11 | 0 | 3 | 0 | 86 |
| | The leader's | 0.1 | 5 | 2 | 10 | 0 | 84 |
| | 3 that write the log | 0.2 | 1 | 4 | 9 | 11 | 75 |
| | 30 replicas | 8.4 | 25 | 3 | 4 | 0 | 68 |
| Calm wave | 8 of the gateways | 2.3 | 13 | 15 | 13 | 0 | 59 |
| | **The leader's** | 0.9 | 41 | 47 | 0 | 0 | 12 |
| | Raft's, on the leader | 0.4 | 19 | 18 | 12 | 0 | 51 |
| | Raft's, on 2 followers | 0.7 | 23 | 12 | 13 | 0 | 53 |
| | 3 that write the log | 0.5 | 1 | 13 | 16 | 15 | 54 |
| | 3 relays of the verifiers | 0.7 | 6 | 16 | 19 | 0 | 59 |
| | 30 replicas | 2.3 | 6 | 1 | 5 | 0 | 88 |
| | 31 of the pools | 0.5 | 1 | 0 | 1 | 0 | 98 |
| Gated wave | **The leader's** | 1.0 | 71 | 25 | 0 | 0 | 4 |
| | 30 replicas | 2.7 | 8 | 1 | 6 | 0 | 85 |
| Timed wave | The leader's | 0.7 | 45 | 23 | 2 | 0 | 29 |
| | 38 of the pools | 2.5 | 6 | 0 | 1 | 0 | 92 |
| A lost pod, to the run's end | **71 of the pools** | 22.9 | 32 | 1 | 8 | 0 | 60 |
| | 30 replicas (the busiest: 85% of a core) | 3.3 | 11 | 0 | 6 | 0 | 83 |
| | The leader's | 0.3 | 21 | 9 | 17 | 0 | 53 |

### What it says

1. **On a bad day the machines are busy,** all of it in the exact search. So give them less to do, and keep that work from delaying the rest.
2. **On a calm day they mostly wait, so change how they coordinate.** The median verdict comes with its acknowledgement, and the engine adds at most 2 ms to the p99. A faster engine won't show there.
   The gateways', Raft's, the writers' and the relays' threads wait for a core for 12 to 19% of their time, though two thirds of the cores are idle. That is about as long as they run. We guess that it is the cost of many small wake-ups on a virtual machine, and haven't shown it.
3. **The load mostly waits too.** It uses 15 of 32 cores on average, and no sort of thread is more than a third busy. We didn't split it into its stages, so we don't know which waits for which.
4. **The gate's tail is waiting for others,** and its leader has no time to spare.
