# The promises of 0.7.0, checked

A model that wrote none of the cluster did this. [docs/promises.md](../docs/promises.md) lists the promises. All builds are of the dev profile, with its assertions.
Runs on loopback had four cores of a machine whose load was mostly 30 to 100.

[The sixth session](#the-sixth-session) has the latest check. What comes before it is the fourth's.

**On the last commit that it checked, nothing was lost and no verdict was wrong, but one brief loop in 4,038 on real machines got no alarm.** [The last runs](#the-last-runs-074e304a) have that, and what wasn't covered.
The tester also wrote the mends below, and only the sweep's had a second reader.

## From the manual alone

Before reading any source, the tester set up a cluster with TLS behind HAProxy, a proxy in `enforce` mode, and finsy with a client certificate. The controller repeated a deploy of four safe steps and two unsafe ones.
Meanwhile all seven nodes went to the next release, back, and there again, and the format was raised. Then old nodes were started again, and the cluster went back by a restore.
The programs were their author's last builds, from minutes before 291e386d.

All 3,432 safe writes were installed, and all 1,712 unsafe ones turned down. None got `UNAVAILABLE` in the 22 restarts of the upgrade. 33 tries did while the cluster was down or blind for the restore.

| seen | what was done |
|---|---|
| The old program's `log raise-format` said "The cluster uses format 1" and succeeded, just when `status` said to run that command | It fails, and names a node that knows a later one |
| The old program restored a backup from after the raise, and wrote a new `log_id`. Its node then couldn't start, and the others waited for it | It refuses before it changes anything |
| `--simulate` with `switch_tls`: "received corrupt message of type InvalidContentType" | It says to leave that out |
| `--simulate` replaces the real switches' records with empty ones, and the manual didn't say so | It does |
| Two of three rounds had a wait of 1.1 s, at a gateway's restart. No other was over 0.3 s. Probably HAProxy's pause before it tries a refused connection again | The manual says to give a proxy the gateways' own addresses |
| finsy couldn't start in a restarted proxy's first seconds, probably since its pipeline met the blind spots of `late_write_ms` | The manual says to restart a proxy between deploys |
| A log node that is too old says so in its log, 70 times a second. But `log status` says that its peers don't answer, and points at `log recover` | Open |
| After an outage of 90 s, `status` said that a proxied switch's clock was 90 s behind | Open |

gNMI was tried after reading its source. Six servers of the tester's own, with TLS and a password, sent 454 changes, each up to 0.8 s late, while two leaders, both gateways and a verifier were killed.
They made 56 loops of 30 ms. There were 56 alarms, as many for each switch as it had made: 32 verdicts and 24 late findings. A server that froze made its switch blind, and a loop that was made while the proxy was down was reported.

## The deploy check

The promise check had no proxy, no waits for installs, no restore, and no TLS on loopback. Its checker takes the whole history for one log's, and each line for one of its own clients'.
So those went into a second check, `scripts/check-deploys`. Its controller is finsy, and its switches and judge share no code with hopcheck. The author's own random test uses hopcheck's for all three.

Two bugs were planted in the proxy. With no wait for a change to be clear, the switches had a loop within 330 events. With a failed update confirmed and not undone, `Installs` and `Tables` broke.
Its first three runs failed by its own mistakes: its switches sent no response, and failed updates while it demanded exact answers.

**It found a stall.** After all log nodes had been dead for 7 s, no write passed until 20 s. A write that missed its deadline put its switch in doubt, which stopped the switch's progress until a resync.
The resync waited for that write's verdict, and the new leader's gate waited for the progress, until the switch was 15 s behind. But nothing was in doubt: the write was never forwarded, and at worst it is pending.
The progress now goes on. The test takes 8.7 s, and failed after 19.7 s.

There were two wrong guesses: that the stall could feed itself for ever, and that paused gateways would show it. By reading, it is still there after an outage of 25 to 40 s, and with `unknown = "forward"`, where the switch really is in doubt.

## The question for real machines

Written before any was borrowed. A killed process keeps its unsynced writes, so no run on one machine shows that the real program syncs what it must. The simulation replaces the very calls in question.
Since the last such run, the log has gained its format, the gate its pending installs, and a restore writes the cluster file.

**When one, most or all machines lose power under load, is anything lost that was acknowledged, on three log nodes and on five, with TLS, and in the middle of an upgrade?
Do a backup, a restore and a raised format outlast a power loss that comes just after them?**

Five log nodes need five machines, of 2 cores each, and the clients one more. The clusters share them. As a control, one more cluster runs with `fsync` turned into nothing, and must fail.

## The first answer

The build was 4b54f3de with the mends above. In 166 s all five servers lost power at once eight times, and single ones seven times. There were two partitions, one of them one-way, and disks were held to 3,000 operations a second.
Machines came back on either release. The last loss but one of all servers came right after `raise-format`. Everything had TLS.

| cluster | checked | result |
|---|---|---|
| Three log nodes, `full` | 60,687 positions | Nothing was lost, and every verdict was right. **`OnlyTime`, `NoneMissed` and `NoPhantom` failed** |
| Five, `plain` | 63,019 | The same. **`OnlyTime` and `NoneMissed` failed** |
| Three, the deploy check, for the first 100 s | 566 installs | Every promise held |
| The control, with no `fsync` | | `Durable` failed 13,849 times |

All three kept the raised format. A backup, a power loss, a restore and another power loss gave back all 611 verdicts, byte for byte, and the cluster file kept its `log_id`.

**The misses were the rig's.** 274 of 1,990 and 336 of 2,016 violations had no alarm, and three audit lines stood where the check allows none. Those looked at had ended as `expired`, before any fault.
The logged times in the record put the clients' clock 51 to 59 ms behind the cluster's, which is past the longest wait, and [against the assumptions](../docs/promises.md#clocks).
On loopback, with `faketime`, 10 ms ahead and 5 or 40 ms behind held, and 80 ms behind gave the same picture. 0.6.0 missed nothing at 80 ms, so this is a price of no longer trusting sources that have never been level.

**`faults` didn't answer, for over six minutes on an idle cluster.** It waits for a sweep, and one sweep had used 160 s of CPU and went on. Failovers had cut each earlier one short, so it probably had most of the run's steps, one in twelve with an `expect`.
It looked twice at each header that each of those covered. An upgrade on loopback had just failed with the same symptom, on seed 403. That one wasn't profiled.

| option | |
|---|---|
| Sweep a backlog in slices | Not built. The first guess was that the cost is quadratic, but 4,000 steps took 15 s, and 15,000 took 32 s |
| Follow fewer headers in a backlog | Not built. It makes small networks inexact |
| Begin a header's trail at the last of a few checkpoints at which it had no fault | Chosen, since nothing is meant or suspended there. 15,000 of the run's steps take 3.4 s of CPU for 22.8 s. After 62,000, `faults` answers in 31 s, and before not in 130 s |

These are single runs on busy cores. The paging tests also pass with the new path forced for every sweep. Headers that have a fault throughout still cost as much as before, and a sweep that is given up still computes to its end.

## After the freeze: 0b9fb18a

The machines had the same seeds and faults, with the clients' clock set by the cluster's, and eight rounds of the deploy check for five.

| where | run | result |
|---|---|---|
| Machines | Three log nodes, `full`: 66,021 positions, 2,007 timed violations, 51 incidents | Every promise held |
| | Five, `plain`: 62,552 positions, 1,982 timed violations | **`NoPhantom` and `OnlyTime` failed** |
| | The deploy check | **`OnlyTime` failed** |
| | The control | `Durable` failed 9,027 times |
| Loopback | 501 `full`, with the scenes; 502 `gated`, five, `--haste 4`; deploys 506, five, with an upgrade; deploys 507 | Every promise held |
| | 503 `plain`, five, `--haste 10` | **`OnlyTime` failed**: reports and gated changes waited up to 237 s, and `faults` longer |
| | 504, an upgrade | **`OnlyTime` failed**: `faults` didn't answer. So did `Lives`, whose last list was then never asked for |

During the last two, the machine's load rose to 250, and the tester was building on the same cores. That is the likely cause, and isn't proved.

**A phantom, which 0.6.0 has too, by its source.** Three late findings showed loops that never existed. A source had signed off while one of its changes was held for an `after` on a stalled switch.
From its sign-off it was trusted, unless its next change only waited for its turn. Now it stays stale until that change has a position, or an administrator speaks for it. Three changes reproduce it in `truth`.

**A wrong record behind the proxy.** Five of six switches stood for 115 s after both proxies were killed. The history showed why. The dead proxies' last changes had waited at the gate, since their switches were stale.
They passed when the successors reported progress, which is after the resync. Nobody installed or confirmed them, and probably each failover began their 30 s anew. Nothing would have taken them out of the record.

| option | |
|---|---|
| Have a resync void the gated changes that came before it | Not built. It alters what agents' controllers get, and a paused gateway's copy comes after it anyway |
| Resync whenever another sender has taken a `seq` | Chosen. A gap shows in the next verdict, and otherwise in the cut, which is read every 5 s. The change is pending until then |

**`faults` was still too slow.** On five log nodes it answered 175 s after the load had ended, where the check allows 120. So the mend above shortened the wait, and didn't bound it. That is open.

## The last runs: 074e304a

Every seed, fault and limit was as on 0b9fb18a.

| where | run | result |
|---|---|---|
| Machines, with TLS and an upgrade | Three log nodes, `full`: 63,154 positions, 2,002 timed violations, 51 incidents | Every promise held |
| | Five, `plain`: 61,476 positions, 2,036 timed violations, 48 incidents | **`NoneMissed` failed once.** All else held |
| | The deploy check: 1,178 installs | Every promise held |
| | The control | `Durable` failed 17,452 times |
| Loopback | 501 `full`, with the scenes | Every promise held |
| | Five log nodes: 502 `gated` at `--haste 4`, and 503 `plain` at `--haste 10` | The same |
| | Upgrades: 504 on three, 505 on five | The same |
| | Deploys, with TLS and restores: 506 on five, with an upgrade, and 507 on three. 8,813 installs | The same |

Nothing between the two commits was meant to mend the `OnlyTime` of `faults`, or of 503. So those passes show only that it depends on timing and on the cores.

**The miss is open, and its cause is unknown.** A loop stood for 122 ms, 0.57 s before the last change, after which all six sources signed off. Its verdict took 7 s. It was suspected, and then ended as `expired` and `unchecked`, so `watch` did say that it couldn't tell.
All 77 `unchecked` lines of the run came at that moment. The sign-off of every source during a backlog is the place to look. It wasn't reproduced, so the mend of the phantom isn't ruled out as its cause.

### Not covered

- A release build, and any network of over 23 switches.
- A restore under the promise check's own clients, or with timed changes. Only proxied traffic went through one, and `log recover` was never run.
- Overload through the proxy or with TLS. `observe` mode, SAI and atomic batches under failures.
- Alerts and webhooks, agents, imports, revocations, retention and full disks. [Other tests](../docs/promises.md#what-other-tests-check) have those.
- How long a failure or an upgrade makes clients wait at full size.
- Torn writes on real disks, a real device, and a real next release.

The machines cost 9.0 core-hours in all. 1.8 of those were wasted on a first cluster, to which the build hadn't been copied.

## The sixth session

Another model did this, and changed no product code. Clusters were dev builds on four cores, with the machine's load between 30 and 750.

**No run lost a change or gave a wrong verdict. `OnlyTime` still fails at ten times the usual load.**

### What the record can check

| promise | checked by |
|---|---|
| An acknowledged change is durable, and counts | `Durable`, `Counts`, `NothingElse`, `Repeat` |
| A verdict names a cut, and equals the from-scratch checker's | `Exact`, `Cut`, `Tables` |
| A switch's order holds, and verdicts never move back | `SwitchOrder`, `After`, `ClientOrder`, `Turn` |
| Every violation has a witness | `Witness` |
| `unknown` or a delay, but never an unchecked `safe` | `Unknown`, `Exact` |
| The contract's refusals, gate, blind spots, time and queries | The other names in the manual's list |
| Failures cost only time | All of those, and `OnlyTime`, which allows two minutes |
| Installs through the proxy make no fault | The deploy check |

It can't check these:

- That an acknowledgement follows a sync. A killed process keeps its writes, and no machine lost power in this session.
- That a node with an old or empty disk catches up before it votes. Clients see no votes, only a loss that would follow.
- Any target for speed, memory or recovery, a late finding's second, or any network of over 23 switches.
- Pages, retention, damaged or full disks, `log recover`, changes of members, wrong clocks, sources that measure their offset, agents, imports and credentials.

### The runs

The deck's outages last about a second. So `long` runs point `remote` at a cluster whose log nodes, verifiers or gateways are killed or paused together, for 3 to 15 s.
Their last outage, of all log nodes or all nodes, spans the sources' sign-offs. That script isn't kept. An unmarked run has `full` and three log nodes.

| commit | seed | result |
|---|---|---|
| b8f31e09, the start | 60101 | **`OnlyTime`**: `faults` answered 150 s after the load |
| | 60110 `long`, five | **`NoneMissed`**, 14 times |
| | 60102 to 60109, 60111 and 60207: each mix, five log nodes, haste, deploys, an upgrade, two `long` | Held |
| 6c84056c, sign-offs mended | 60110 again, and 60112 to 60119, all `long` | Held |
| af2c9c39, the sweep mended | 60101 and 60104 again, 60120 `plain`, and 60121 to 60123 `long` | Held |
| 9290a1e9, the freeze | 60201, and the upgrade 60205 | **`Exact`** and **`Refusal`**, by the checker's mistake |
| | 60207 `plain`, five, `--haste 10`, twice | **`OnlyTime`**, both times |
| | 60202 to 60204, 60206, and 60208 to 60215: each mix, deploys, an upgrade, five `long` | Held |

Six more runs never started, since their port was taken.

**The slow `faults` wasn't starved,** as the last session had guessed. On seed 60104, one shard's sweep had 94% of a core for over 90 s, and spent 87% of that looking at headers while it replayed the backlog.
After the lead's mend, 60101's last `faults` came 23 s after its last failure, for 157 s. On 60104 it was 73 s, for 126.

**The 14 missed violations** were suspected as `stale`, and ended together as `expired`. Unlike the miss on real machines, no verdict of theirs was `unchecked`.
None of the later `long` runs had a miss. But only one of three did before, and its cause wasn't traced to the lines that were mended.

**The checker didn't know one ground for a refusal.** A proposal bound a filter to a port whose link another client had just removed, and which no rule named. The contract has that refused.
The checker now accepts it if some cut between the sending and the answer lacks the port. Both records then hold, and the refusal is still caught if it is altered to a port that existed. `tamper` catches all its 81 lies, and the lead was the second reader.
It showed in two of the first five runs on that commit, and in none of the 26 before, which we can't explain. The dry run's other lines were judged on a later cut, which had the link again.

**Under overload, no verdict was stored for over three minutes.** On 60207, 41 leaders in turn took over with verdicts stored up to position 22,010, while the log grew to 68,852. Many took over with no failure dealt.
One gated change waited 208 s. Everything was answered in the end, and rightly.
The first guess was that the tester's own checks had starved it. But a repeat with those at the lowest priority stood for over 170 s, and failed too.
On b8f31e09 the same seed stood for about 110 s, and passed. So the stall is older than this session, which may still have made it worse. These are single runs on busy cores, and the cause is open.

### Second readings

| changed test | ruling |
|---|---|
| The ledger's damage in a snapshot | Accepted. The old one demanded the failure that cost the quorum. It now also checks that the damage still shows after more entries, since the node polls for it |
| The judge of `paging::networks` | Accepted, by reading. It wanted a page for a loss that a later step had expected |
| A null route in place of an unmodelled one | Accepted. One silence became a page, and a true summary must still be silent |
| The roster in `hand_over`, and sign-offs in a silence | Accepted, once it asserted that all sources are inherited, and a test kept the old roster |
| Switches that wait for a late one | Accepted. `replay` may give up held lines 2 s after its trace, and the test assumed that it wouldn't |
| Tests that went with `mirror_only` | Accepted. Their hazard, a stale filter, moved to forks. 217 dry runs and gated leaks agreed with `check` while a filter came and went |
| The new test of nodes that come back fast | It weakens no older test, but the case that it leaves out is a step back in the product, from `unchecked` to a possible phantom or miss. The known issues list it |

### The shared scripts

211 of 219 pass on a release build of b8f31e09, as many as before. They weren't run after this session's mends.
Seven misses have earlier rulings: `vouch-late-copy`, `deadline-is-multiplied`, `revoked-admin-log-status`, `atomic-torn`, `atomic-recorded-twice`, `fpm-never-settles` and `drill-folder-takes-over`.
`chained-backlog-never-drains` shows its bug, on four shared cores.
