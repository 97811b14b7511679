# The promises of 0.7.0, checked

A model that wrote none of the cluster did this. [docs/promises.md](../docs/promises.md) lists the promises. All builds are of the dev profile, with its assertions.
Runs on loopback had four cores of a machine whose load was 30 to 80.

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

## The question for real machines

Written before any was borrowed. A killed process keeps its unsynced writes, so no run on one machine shows that the real program syncs what it must. The simulation replaces the very calls in question.
Since the last such run, the log has gained its format, the gate its pending installs, and a restore writes the cluster file.

**When one, most or all machines lose power under load, is anything lost that was acknowledged, on three log nodes and on five, with TLS, and in the middle of an upgrade?
Do a backup, a restore and a raised format outlast a power loss that comes just after them?**

Five log nodes need five machines, of 2 cores each, and the clients one more. The clusters share them. As a control, one more cluster runs with `fsync` turned into nothing, and must fail.
