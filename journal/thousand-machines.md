# The timed wave from a thousand machines

On one machine the simulated switches share a clock and a kernel, and their reports travel together. This run gave
every six or seven switches a machine, to see what that hides.

**The size was reached, and the target of 100 ms was missed.** With 1,000 machines, 974 of them playing switches, every
change of the full wave was answered through the loss of a verifier and the leader, with no phantom and no fault missed.
The p99 was 2.5 s.

## Method

One run of each column, at e019e48, on virtual machines whose traffic goes through tunnels. The tunnels use the machines'
own cores, a round trip takes about 1 ms at best, and processors may differ by a factor of two. That commit is older than
replicas taking turns at slow steps, and than shards that split while a replica lags.

- **The service had 136 cores**, far more than the 32 that the targets allow: three log nodes and six verifiers with 8
  cores each, and 16 gateways with 4 cores and `threads = 2`. It had TLS, 24 shards and two replicas of each. One more
  machine loaded the base and checked the answers.
- **The workload** was `gen larkspur --timed` at full size and 20,000 changes a second, on a fresh cluster each time.
  5,987 of the switches were sources. Each machine ran `gen` itself.
- **Each switch machine** had one core, and ran `replay --json --share I/N --start-at-us T` against two of the gateways.
  Each switch had its own connection. On 50 machines, a machine's progress reports shared one connection
  (`--most-lone-reports 0`). On 974, each switch sent its own every 20 ms.
- **Clocks.** The service's machines were set to one clock before each load, to within 0.8 ms. The switches' machines
  were left alone. `replay` found the 974 off by -9 to 57 ms, with an error of 0.6 ms at the median and 2.5 ms at most.
- **Faults.** A verifier got SIGKILL at 10 s, and the leader at 20 s. Neither came back.
- **Checks.** `bench --timed --answers FILE --recheck 0` gave the waits, and held the alarms against the true order. No
  verdict was decided again on its own cut.

## Results

Waits count from the install, outside stalls.

| switch machines | 50 | 50 | 974 |
|---|---|---|---|
| seconds, and broad changes | 10, none | 30, 0.1% | 30, 0.1% |
| nodes killed | none | both | both |
| clock error, in `gen` and the cluster | 1 ms | 2.5 ms | 2.5 ms |
| changes, all answered | 199,242 | 599,912 | 599,912 |
| of those, `unknown` (all `stale`) | 0 | 11 | 11 |
| acknowledged, p50 / p99 | 43 / 63 ms | 43 / 129 ms | 48 / 111 ms |
| verdict, p50 / p90 / p99 | 46 / 60 / 67 ms | 55 / 240 / 782 ms | 63 / 823 / 2,487 ms |
| p99 of single seconds, 0 to 10 s | up to 87 ms | 70 to 439 ms | 78 to 389 ms |
| the same, with the verifier dead | | 208 to 438 ms | 105 to 2,909 ms |
| the same, with the leader dead too | | 276 to 1,075 ms | 205 to 1,382 ms |
| faults outside a stall answered `unsafe` | 269 of 269 | 880 of 884 | 881 of 884 |
| phantoms, missed | 0, 0 | 0, 0 | 0, 0 |
| late findings, and the longest after a stalled report | 0 | 7, 0.7 s | 6, 14.3 s |

Busy cores by each machine's kernel, from 1 s to 7 s, tunnels included:

| switch machines | 50, no broad changes | 50 | 974 |
|---|---|---|---|
| the leader | 3.3 | 3.3 | 4.6 |
| a follower | 0.5 to 0.6 | 0.4 | 0.3 |
| a verifier | 0.6 to 1.2 | 2.0 to 2.6 | 1.7 to 3.7 |
| a gateway | 0.6 to 1.7 | 0.5 to 1.7 | 1.6 to 3.0 |
| a switch machine, median and most | 0.27, 0.76 | 0.21, 0.77 | 0.07, 0.43 |

Measured from outside, over about the last half minute of the large run, the median machine used 14% of its cores. The
five busiest were all gateways, at 84 to 86%. That is more than their own kernels saw, and includes the hosts' work for them.

## What it shows

- **Spreading the switches costs gateways, and little time.** 300,000 separate progress reports a second doubled the
  gateways' CPU, to 33 cores in all. The median acknowledgement came 5 ms later.
- **Broad changes break the target before any fault does.** Five of the first ten seconds had a p99 over 100 ms on 974
  machines, and four on 50. With no broad changes, none had.
- **The worst waits came with the repair.** For three seconds after the verifier died, the p99 stayed under 130 ms. The
  others began to build its replicas 4 s after the kill, and took 1.6 to 2.1 s. Changes installed from just before that
  waited up to 3.4 s for verdicts, and the backlog lasted until the leader was killed. No acknowledgement in the whole run
  took over 0.9 s. The cause wasn't found, and the same kill on 50 machines cost 0.4 s. A guess is that new replicas, which
  start from the base and replay the whole wave, slow the serving ones.
- **A new leader took over within 0.2 s, but verdicts took about 1 s for four seconds more**, in both runs. A guess is
  that it is reading the rewind window back and reviewing it again.

## What went wrong

- The clock error was set from the first rehearsal, whose worst was 1.4 ms. One machine in the second measured 5.2 ms,
  which the setting didn't cover. The trace fixes each `time_us`, so such an error shifts when a change is sent and how its
  wait is measured, and can't reorder the times.
- The service's clocks drifted apart by up to 5 ms in two minutes. Each switch machine follows its own first gateway,
  so the waits carry an error of a few milliseconds.
- `bench` ignores `HOPCHECK_CREDENTIAL`, and needs `--credential`.
- Starting the machines took 13 minutes, so the large run was made only once.
