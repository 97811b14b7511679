# Seed 60207: the audit that still waited

**The question.** On 0.8.0 this seed of the promise check (`--mix plain --log-nodes 5 --haste 10`, 300 s, four cores) ended with an audit that still waited. A model reviewer suspected a hang in `Questions::restart`,
which puts a question to all shards again when one fails.

**What was run.** A model developer ran it twice on an early debug build of 0.9.0, on four cores that builds were using too, at a load of 60 to 170. The first run shared them with the simulation as well.

| | first run | second run |
|---|---|---|
| The last fault | 302 s | 302 s |
| Longest audit while faults were dealt | 291 s | 191 s |
| The audit that was open then ended at | 331 s | 365 s |
| Later audits in the record | 4 to 62 s | 1 to 28 s |
| Every verdict was stored again at about | 447 s | 400 s |
| The first full `faults`, asked in the first second, ended at | not by 542 s | 451 s |

**It is a delay.** Restarts do keep an audit from ending while a node fails every second or two. But every audit in the record ended, with no change to that code. Two that were made by hand were given up, after 25 s and 153 s.

The client that is called `auditor` waits in a full `faults`, which is the likely "audit" of the report. That needs the verdicts stored up to its cut, and then a sweep. These keep it waiting:

- **The backlog.** About 50,000 steps had no stored verdict at the last fault, and 17,000 suspicions were open. Starved leaders kept changing for up to two more minutes, and each began again.
- **Sweeps and audits run at niceness 10.** On cores that others fill, their threads were seen to get 0.5% to 5% of one.
- **The load doesn't stop.** The client with deadlines sent 240,000 to 280,000 lines that timed out and were still delivered. They took four more minutes to record.

**Not mended.** `OnlyTime` failed in both runs, and changes were still waiting too. In the second, no step was placed for two minutes while the leader was busy, probably with resent lines; that wasn't profiled. It is the row on heavy overload among the known issues.

Both runs also broke `Unknown` and `Exact`, since that build let untimed changes that were held behind other untimed ones cast doubt. That added rewinds, so these figures may overstate the backlog.
