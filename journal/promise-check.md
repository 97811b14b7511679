# The promise check

A model that wrote none of the cluster wrote this check. The simulation already runs the real nodes under faults, but it was
written with them, has no sockets, disks or real client, and shares their assumptions. The question here was what a
user sees. `docs/promises.md` lists the checks. The runs for 0.1.0 are debug builds, and those on loopback
shared a 32-core machine whose load average was 20 to 100.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| How to find the order of changes | Read it from `watch` after killing every node, and know each line again by its `meta` | A search for a linearization. The service publishes its order, so it is enough to check that order, in linear time |
| How to tell "sent after the acknowledgement" | One record under one lock. A request is noted before it goes, a reply after it comes | Timestamps, which need a margin |
| How to cut links | A relay before each node. It reads the caller's name from the greeting, and holds bytes back | nftables needs namespaces, which CI may not have. A cluster file for each node with its own relay ports looked unsafe, since the leader tells others its addresses. Neither was built |
| Timed and untimed changes together | Two islands in one cluster, which deny each other's VRFs | One network, where "the true order" of a gated change and a late report isn't defined |
| Which faults | A shuffled deck of 24, so 35 s has each once | Independent draws, which leave kinds out of a short run |
| An audit has no position | It must be true of some cut between its request and its reply | Auditing only an idle cluster, which would miss a shard that answers from another cut |

The check of phantoms and misses is `hopcheck-truth`, which the author of the time order wrote. It uses only the
from-scratch checker, but it is the one part that isn't independent.

## What it found

| seen | cause | what was done |
|---|---|---|
| Seed 1: 311 wrong verdicts in 16,483 positions, and 200 of 230 audits | Tunnels and leaks weren't yet followed across shards. That landed minutes later | Nothing. It shows that the check sees a wrong answer |
| Seed 1: a valid gated change was `refused`, once | The gate turned it down, a failover lost that answer, and the copy that was sent again had become safe. The gate rightly won't record an attempt that it has turned down, but the user got exit status 2 for a node's failure | The client makes a new attempt. It knows that it never had the first answer, which a gateway can't know. Python and HTTP callers still get the refusal, which says to submit again |
| By hand: a file with `seq` 2, a resync at 5, then `seq` 1 had all three recorded. `check` refuses 1 and 2 | The client sorted lines by `seq` for a resend, and also for the first call | Only lines that have gone out are sorted |
| By hand: `--if-safe --atomic` with a switch's lines in reverse never answered. `check --atomic` takes them | The step waited for a line of its own | Such a step is sorted, and any of its lines meets an `after` |
| By hand: a dry run printed its verdicts in another order than the file's | The gateway orders answers by `seq` | The client sorts them by line |
| By hand: `watch --json` had a `safe` verdict with no switch for each change of intents | Every position had a line | The command mentions it on standard error. The API keeps the entry |
| By reading: "after a deadline, send it again to learn the outcome" | A later attempt can be turned down while the first still sits in a paused gateway | The page now says that only taking the `seq` closes it |

"By hand" was over 100 runs of the real commands on a four-switch network, one for each sentence of the format and
command descriptions: exit statuses, held, refused and resync lines, deadlines with no verifier, quorum or cluster,
a leader or gateway killed during `load`, and `up` and a node's `command` on old, empty and missing folders.

One thing looks like a fault and is meant. With one log node down, restarting a second stops the cluster until the first
is back, although two are running. A node can't tell its disk from an old copy, so the alternative loses data.

## Runs on loopback, after those fixes

| seeds | each | positions | result |
|---|---|---|---|
| 1, 8 | one deck | | Every promise held |
| 2, 3 | 45 s, 90 s | 35,461 in seed 3 | Every promise held. Seed 3 had 12 moves of shards, 1,997 gated steps, 9,388 witnesses, 1,005 true timed violations and 243 late findings |
| 4, 5 | 60 s | | Every promise held, now with `faults` too |
| 6, 7 | 150 s | 69,055 and 69,669 | Every promise held, with half of the old disks copied from a running node |

The test, with its tampering, took 96 s on two cores that other work also used. Tampering was then made to decide only
altered verdicts again, which cut its CPU time on a 60 s record from 209 s to 99 s.

Each of the 27 lies is caught. One was at first aimed at the last line of the history, and when that was inside an atomic
step another check caught it, so it now takes a step of one line. For a real loss, all three disks were rolled back by a few seconds in the middle of a
`remote` run, which nothing promises to survive: 13 checks failed, `Durable` 4,139 times.

## On real machines

Nine virtual machines with TLS: three log nodes, three verifiers and two gateways of 2 cores each, and the clients on
one of 8. A power loss drops what wasn't synced. Both runs together took 3.9 core-hours.

| run | faults | checked | result |
|---|---|---|---|
| Seed 11, 240 s | Power loss of each log node in turn (the first was the leader), of all three, and of all eight machines; three partitions and three one-way ones; log disks at 200 and at 20 operations a second; 3% packet loss; a log machine destroyed and replaced by an empty one | 121,724 positions, 35,668 witnesses, 2,547 true timed violations | Every promise held |
| Seed 12, 150 s | With log disks at 1,000 operations a second: power loss of all machines 7 times, of all log nodes 5 times, and of single nodes 9 times; 7 one-way partitions | 74,637 positions, 21,831 witnesses, 1,559 true timed violations | Every promise held |

## One promise was not kept

A violation that is new in true order, and stands, is to be reported. It isn't if it is new only in that order, and two
clocks within their error swap the changes. On a running cluster: `a` starts to deliver a prefix, and 0.5 ms later `b`
goes from denying it to discarding it. With `a`'s clock 0.9 ms ahead and `b`'s 0.4 ms behind, both are `safe`, no late
finding comes, and `audit` shows the black hole. Closing this means judging both orders of any two close changes to
the same headers, even when both are safe. [It is now done](doubts-and-rewinds.md).

The random test of close changes allowed one miss in a thousand for this, and had none: 0 of 1,068 violations on its own
seeds, and 0 of 10,439 on 1,350 others. It now allows none, and a test of its own holds the case above.

The truth checker also counted a violation as reported when a change within twice the clock error had an alarm of the
same kind for a header that it touched. It didn't ask that the finding be the same. Without that allowance the counts
were 0 of 1,068 and 7 of 10,439. The allowance [has since gone](close-changes.md).

## Again for 0.2.0

The checker had again written none of the product. These are release builds.

The check had missed the two new ways in. Its sessions all shared connections, and clients send no datagrams to a relay
whose port isn't the gateway's. Now two sessions in three have their own connection, gateways listen on their relay's port
at 127.0.0.2, and the test fails if no such connection or datagram passes. On real machines 99% of progress reports came
as datagrams.

Two failures were the check's own:

| seen | cause | what was done |
|---|---|---|
| Emptying every list of faults wasn't caught | That record had four lists, two of which took 10 and 15 s, and some cut in the time of each had no fault | A loop is left standing, and the last audit and list must show it |
| A gated change's refusal "names no cut" | An overdue attempt had rightly taken its `seq` | It is judged by its ground, like any refusal |

### Tests that had changed

| change | judged |
|---|---|
| Push-back was tested at a gateway's window, in place of the leader's 64 MiB | Looser: that limit had no test left. It has one again, in `cluster` |
| Half of the tracker's seeds lost their broad steps | Looser. Each seed now runs both ways |
| The failover of blind spots got a cluster for each case | Looser: it no longer looked at `recorded` or `status`, or restarted the leader. Those are back. The old form passed 17 of 17 times |
| Overtaken steps are counted one by one, and not by runs | It guards the test's set-up, and runs are now chunks. What is then demanded is the same |
| Clients resync a switch after a repeat with other operations | No check changed. Without it, nearly every gated change meets a blind spot |
| The truth checker accepts no blame on a neighbour, and tries more headers. One script expects a late finding more | Stricter |

### Runs

| where | seeds, `--haste` | positions | result |
|---|---|---|---|
| Loopback, 120 s | 31, 33 and 35 at 1; 32 at 3; 34 and 36 at 8 | 68,117 to 237,284 | Every promise held, and all 27 lies were caught in seed 31 |
| The same, after the first fix below | 37 at 1; 38 at 8 | 64,231 and 273,149 | The same, with seed 37 |
| Simulation | 400 seeds, and 240 after that fix | | None failed |
| Nine machines, 230 s | 41 at 2 | 180,079 | Every promise held |
| Nine machines, 130 s | 42 at 20 | 430,719 | **Failed**: every verifier ran out of memory |
| The same, after the first fix | 42 at 20 | 426,898 | **Failed**: the gate was still behind two minutes after the last fault |
| Loopback, 120 s, after two fixes to the engine | 39 at 1; 40 at 4 | 67,122 and 148,900 | Every promise held, and all lies were caught in both |
| The same, after the second fix below | 43 at 1; 44 at 4 | 66,418 and 147,389 | Every promise held |
| Nine machines, after the second fix | 42 at 20 | 421,577 | **Failed**: 8 of 1,405 timed violations were never reported. All else held |
| Loopback, 100 s, after the fix to the clock | 51 at 1; 52 at 8 | 64,638 and 262,114 | Every promise held, and all lies were caught in seed 51 |
| Nine machines, after it | 42 at 20 | 507,818 | Every promise held, with 1,403 timed violations |

The machines were as before, with packets of 1,500 bytes. Both seeds had power losses of each log node, of all three, of a
verifier, a gateway and everything; partitions, the leader's too; an empty disk; and an old disk while one peer was cut
off and the other lost power. Seed 41 also had one-way partitions, and lost, repeated and reordered packets. Seed 42 had
about 5,000 changes a second, which is more than those verifiers can judge on this network: they fell 46,000 steps behind.

**Memory.** The search for close steps kept a range for every pair of steps within 2 ms, untimed ones too. A backlog
that is placed at once has thousands, and verifiers with 664 rules passed 8 GB. Each restart met the same rewind. The
search now starts from timed steps only, and keeps one range for each key. On the very same log, verifiers then peaked at
0.73 GB and caught up. The first guess, that replicas repeated their answers, was wrong: a profile of page faults showed
the place. No test in CI would see this come back.

**The gate.** One client tried again every 60 ms, when its deadline passed, and so had 3,828 attempts for one `seq`, and
copies of them. Those are judged one at a time, and each look for other candidates went past them all. The leader's
thread was always busy, and edits, and gated changes behind those, waited. It looked like a deadlock, but cleared by
itself some eight minutes after the last fault. A look now ends after 64 of them. The next run then
got to reading its history 108 s after the load ended, so recovery is still slow. Attempts whose sender has gone are still judged.

**The misses.** Four of the eight were looked into. Each was a loop of 26 to 113 ms, installed within a second of a
failover or of a gateway's restart. Each was `unknown` (`clock`), although no other change to its prefix was within 6 ms,
and was then withdrawn. That is how a change with a guessed time looks. When a backlog delays every source's
reports, they outvote the leader's clock and move the time back. The first fresh reports then look like clocks that are ahead,
and count as installed on arrival. That code was as in 0.1.0. A unit test reproduced it, and a time up to the leader's own is now believed.

The last run supports that fix without proving it. Another checker rebuilt its faults from a log, with no old disk, and the
verifiers were seen 17,604 steps behind where they had been 46,000. That checker also read the two changes to the check. The
standing loop is stricter. A gated refusal's position is no longer looked at, which is slightly looser.

Seed 42's first failure also had 219 misses and 797 open suspicions. Its history was read when the verifiers had only
just come back, and 1,700 late reports had been waiting for them.

## Again for 0.3.0

The checker had again written none of the product. These are release builds of 44a32d9, on 25 virtual machines for 44 core-hours.
The rows marked * are of the commit before its change to the search for blind switches.

The check couldn't reach the gate's overtaking, which rewrites and ungated changes turn off. It now has `--mix`, and clients that
don't wait at the gate. Even so, two gated runs overtook only 1 and 3 times, since nothing is slow on 700 rules. With `quick_visits`
lowered to 40 in a scratch build, a run overtook over 500 times. Skipping the second judgement there gave 13 wrong verdicts, which the check caught.

### Runs

| where | runs | checked | result |
|---|---|---|---|
| Loopback, 60 to 70 s, all mixes, `--haste` 1 to 8 | 30, of which 9 with `quick_visits` at 40 | 2,637,314 positions, 1,579 faults, 316 moves of shards, 14,721 timed violations, 8,818 overtaken steps | Every promise held, and all 28 lies were caught in 10 records |
| The same*, 60 to 90 s | 32, and 8 that were stopped for the newer build | 3,420,846 positions, 1,872 faults | The same, in 11 records |
| Nine machines*, 230 s | Seeds 71 to 73 at 2, one of each mix | 483,352 positions | Every promise held |
| Nine machines, 130 s | 82 `plain` at 2, 83 `gated` at 4 | 149,512 positions | Every promise held |
| The same | 42 `full` at 20 | 406,623 positions | **Failed**: `faults` didn't answer. All else held |
| Simulation of the cluster | 1,600, and 2,560* | | None failed |
| Simulation of the log | 2,000, and 2,000* | | **One failed** |
| Random timed traces | 30,000 seeds, and 23,000* | | **17 failed** |
| Random gated changes in `cluster` | 4,000 seeds on each build | | None failed |

Three clusters shared the eight servers, each with one node a machine, and had a client machine each. Both rounds had power losses of each log node, of all three, of a
verifier, a gateway and everything, partitions, one-way ones and pauses. The first also had lost and reordered packets, and a log machine
destroyed, whose replacement joined as the load ended. The second had an emptied disk.

### What failed

**No leader**, in `hopcheck-sim log --seed 3400918`. All nodes lost power while a fourth was joining. That learner alone had entry 489, which
was never committed. The three voters counted its report in their floor, so they never caught up and never campaigned, and a learner can't be elected.

**The wrong blame**, in 12 seeds of `nor_when_many_are`. Each passes without its failovers. `Stamper::resume` restores the frontier, but not the
stamps of recent changes, so a late report isn't lifted to the time of what it follows. In seed 7315447, `s5` 4 is `after` `s1` 5, but is stamped 720 µs before it.
The rewind blames `s1` 5 for their black hole, and withdraws the suspicion of `s5` 4. In 7304933 a switch's own two changes are stamped in reverse.
Only 7315447 and 23006572 miss in true order. The other ten miss in the order of the stamps. The stamps were compared in three.

**Phantoms**, in seeds 7315753 (changes 3 ms apart), 7320346, 7322151, 23002701 and 23009179. Each is a late finding for a loop `on` a cycle that no true state had whole.
No failover is needed. In the first, which was read, the cut is one that the clock error allows, as a late finding's may be. The test demands more.
Of the 17 seeds, 15 were also run on 0.2.0, and fail there alike.

**`faults`.** A request made 6 s into the run was unanswered 244 s later, and so was `faults --quick`. It answered about five minutes after the last leader took
over, by when that leader had used over six minutes of CPU time. Verdicts and audits were served meanwhile. It had ended before a profile was taken, so this is from reading:
a round that follows probes holds the tracker's lock, has no limit on time, and on 18 switches takes on the witnesses of up to 166,000 verdicts.

The gate no longer falls behind with seed 42: every gated client had its answers in time.

### Tests that had changed

| change | judged |
|---|---|
| `bench --timed` waits for reviews to end, where it read late findings after 2 s | Looser: an overdue finding counted as missed. Now the delay is printed, and fails nothing |
| `bench` plays storms on more threads | The same changes and checks. Less of the generator's own lateness counts |
| The tracker's history has no exception for broad steps, and changes leaders | Stricter, but it no longer takes in an audit at the end |
| The comparison screens a step in a hurry first, as the gate does | The same demand, of the path that is now used |
| An empty dump is an error, where it was a note | It follows a change of behaviour, and is as strict |
| The example pipeline's reports, and diffs by parts | Stricter |
| The gate's random test takes its pace as arguments, and the truth checker looks at states side by side | The same |

### After the fixes

Another checker, who had written none of it, ran release builds of f8c7bcf on 29 virtual machines for 26 core-hours.

| where | runs | checked | result |
|---|---|---|---|
| Nine machines, 130 s | 42 `full` at 20, and 93 `gated` at 4 on the same servers | 681,773 and 91,189 positions | Every promise held |
| Loopback, 60 s, all mixes, `--haste` 1 to 8 | 32 | 2,539,696 positions, 1,492 faults, 319 moves of shards, 13,686 timed violations | **One failed**. All 28 lies were caught in 5 records |
| Simulation of the cluster | 8,200 | | None failed |
| Simulation of the log | 4,000, with 3400918 | | **One failed**, another |
| Random timed traces | The 12 that missed, and 33,000 new seeds | | None missed. **8 failed** with a phantom |
| The same, with the recall 5 to 300 ms late, in a scratch build | 13,000 of those | | No other failure |
| Comparison: plain, `--tiers`, `--only-rewrites`, `--probing`, `--no-rewrites` | About 138,000 networks | | **One failed** |

The servers had 4 cores each. Seed 42's faults were rebuilt from the logs of its failed run: power losses of each log node, of all three, of a verifier,
a gateway and everything, a partition, a one-way one, pauses and an emptied disk. It placed two thirds more changes than before, so it isn't the very same run.

**A missing kind**, in `hopcheck-compare --only-rewrites --from 958133308 --seeds 1`. It shrinks to five switches and no rewrites. A filter that
denied everything now forwards to a switch that delivers a /8 and discards a /16 in it, while the entry's other path is denied by an `out` filter.
The engine says `inconsistent`, and the from-scratch checker `black_hole` too. With `inconsistent` expected, `check` exits with 0. A build from before this
version's work on the engine finds both. Of 1,775 random variations, 334 lost the black hole and 2 a loop, always beside `inconsistent`, and none was `safe`. [The cause](standing-faults.md#a-gate-that-was-never-visited) was found afterwards, and mended.

**A waiver in a race**, in seed 9131, `gated` at 8: `Exact` and `Gate`, for one answer. The change was sent 17 ms before a waiver that covers it. The waiver
was granted after position 3280, and the change was turned down on top of 3281. A step takes its waivers when its round is chosen, and the steps ahead of it are placed later.
It errs on the safe side. By reading, one that is withdrawn in that moment still applies. The check was left as it is. The gate now compares a change's waivers again when it
decides, and judges it afresh if they differ.

**Two blank disks**, in `hopcheck-sim log --seed 3402236`. One node's disk was slow from the start, so it was still blank when another's was emptied. The cluster
then waits, as it should. The simulation's rule of one bad disk at a time doesn't count a node that has never stored anything.

**The phantoms** keep the promise, which for a late finding is up to the clock error. In the five old seeds and the eight new ones, the alarm is a late finding,
true on its own cut, and `seq`, `after` and clocks within their error allow that cut with its cause last. In the old five, a step of the cycle was
on a true cycle too. The test asks for the true order, so it fails on some fresh seeds, and was left so.

| read | judged |
|---|---|
| The floor counts only voters | Sound. Both halves of a joint membership count, and the members are those of the most complete log |
| Late reports wait for the recall | No hole found |
| A round of probes is bounded | Past the limit, new witnesses aren't followed, so only an audit or a survey finds their faults, and those that have cleared by then are lost. It has no test of its own |
| The truth tests' service hands the recall to the sequencer, and resumes as the leader does | As strict: no demand changed, and both match the leader. It recalls at once, so only a unit test and the scratch build above make a report wait |

### After the last two fixes

| commit | runs | result |
|---|---|---|
| 6ddbbdc, the missing kind | 20 on loopback, of every mix: 1,171,543 positions and 927 faults | Every promise held |
| The same | The comparison on 262,400 fresh networks | One is `too_complex`: seed 3782700896, with `--only-rewrites --few-u-turns`. No answer was wrong |
| 59e0b2a, the waiver | 4 on loopback, seed 9131 among them: 138,968 positions | Every promise held. A seed doesn't fix timing, so a scripted test is what shows the race mended |

## After the changes to rewinds, fault histories and feeds

The checker had again written none of the product. These are release builds from 6a2e534 on, on loopback, while the
machine's load average was 60 to 220.

| added | because nothing could fail |
|---|---|
| Waivers that are withdrawn after a moment | One that outlives its withdrawal, and lets an unsafe change through the gate |
| `Lives` | A fault that is blamed on the wrong step. Only its kind had to stand after that step |
| A line in each audit for each switch that loops or loses packets | An audit that shows one black hole of two |
| A second auditor | At `--haste` 8 the first waited for `faults`, and one run checked 4 audits |

| where | runs | result |
|---|---|---|
| Loopback, 50 s, all mixes, `--haste` 1 to 8, before e6ca567 | 63, with 2,502,093 positions | **20 failed**: 17 `Lives`, 2 `Exact` and 1 `OnlyTime` |
| The same, on e6ca567 and f46ffb0 | 16, with 652,075 positions, and one deck | Every promise held, and all 34 lies were caught in the deck's record |
| A cluster against `check`, on changes with every field, while nodes are killed | 405 networks | **20 differed**, all with unmodelled rules |
| Simulations of the cluster and of the log | 2,960 each | One of the log failed: two blank disks again, seed 51002631 |
| Random timed traces, on 6a2e534 | 14,000 seeds | 5 late findings that no true state had, and one idle step |
| The same, on 91aeaa8 | 1,600 seeds, and those 5 | None failed. The 5 are real up to the clock error |
| Comparison, mostly with `--few-u-turns` | 13,500 networks | None failed |

| seen | cause | what was done |
|---|---|---|
| `Lives`, nearly always at `--haste` 4 or 8. In seed 42003 a loop ended at 14760, and an unrelated group at 14762 was named | After a backlog the tracker follows probes, and gave their dates as sure | Such dates are now `unsure`. One failure, in seed 41000, was the check's: steps inside a tunnel have no finding |
| `Exact`, seed 41001: a dry run was `expected` on position 5874, by a waiver granted after 5878 | It took the waivers of the moment, and the committed cut | It is judged again in that case |
| `Exact`, seed 42024 | The check's. A waiver granted at a dry run's own position may count or not, and the check went by the first line, which was safe | The first line that the waiver affects decides |
| `OnlyTime`, seed 41019: no verdict for 107 s, and `faults` was unanswered two minutes after the last fault | Not proven. Nodes had a tenth of a core, and leaders changed every 10 s. `stored` stood before one unsafe step, so each had up to 45,000 steps judged again | Nothing. The same seed then had no such stall |
| `check` says `unknown` (`unmodelled`) where a cluster doesn't, and once the reverse | What a step may alter is guessed from the filters and rewrites that an engine holds, so it depends on the shards | Mended in bb73def, after these runs |
| Seed 61008178: a group is taken for idle, and alters a state | Only a filter for a port that the switch lacks uses it, so no packet is in that state | It counts as a stir since c490f4e |

| change to a test | judged |
|---|---|
| The log's test waits for all nodes before it asks for snapshots. Background commands end with their tests | As strict |
| A late finding may be real only up to the clock error | Looser, as the promise allows. No `unsafe` verdict is excused, and neither this check nor `bench` uses the excuse |
| Two seeds in five pause their rewinds, and run until 1.2 s after the last | Slightly looser: those seeds no longer bound a finding's delay |
| `bench --timed` fails an overdue finding. The tracker's history may not be `unsure`. The comparison also judges in two parts | Stricter |

## What it doesn't reach

- It has only 700 rules. Checkpoints of large tables, retention, and the engine's shortcuts for large families are left to
  other tests.
- Nothing counts whether charts are used or inert steps skipped. With the default thresholds, hardly any gated step is overtaken.
- Waivers and vouchers are withdrawn, but never expire. No silence outlasts the rewind window, no log is restored, and every source reports progress.
- `blind_spot` is demanded only for one switch, and of the gate, dry runs, audits and `faults`. Elsewhere it is accepted whenever the gate says it.
- An audit must have a line for each switch that loops or loses packets, but two causes at one switch may pass as one.
- `Lives` sees a fault that is there on both sides of a step only for intents, and for black holes other than null routes.
- Waits aren't checked, beyond two minutes.

## The last pass for 0.4.0

Another checker, who had written none of it, ran release builds on 13 virtual machines for 32 core-hours. The check itself was that of 0185809 throughout.

| commit | where | runs | positions | result |
|---|---|---|---|---|
| 0185809 | Nine machines, 240 s | 6 | 1,087,711 | Every promise held |
| | Loopback, 60 s | 45, with 2,061 faults | 2,322,743 | **Two failed** |
| 4a83385 | Nine machines, 200 s | 3 | 446,563 | Every promise held |
| | Loopback, 60 s | 12, with 546 faults | 656,370 | Every promise held |
| 3851c9e | Nine machines, 140 s | 3 | 320,497 | Every promise held |
| | Loopback, 60 s | 11, with 493 faults | 555,527 | Every promise held |

Each row has every mix, on fresh seeds, with `--haste` from 1 to 4. All 34 lies were caught in four records. Three clusters shared the eight servers.
Every round there had power losses of each log node, the leader among them, and of all eight within about a second; partitions, one-way ones too; a leader paused, killed
and stopped; a paused verifier; and an emptied disk. One also had slow disks, lost and reordered packets, and a power loss just after the log nodes had stopped.

**An edit between two close changes** caused both failures, in 14 `full` runs. A rewind's window ended at any edit or new intents, so it didn't see the close change beyond.
No failover is needed. The random timed traces have no edits.

| seed | broken | what happened |
|---|---|---|
| 782102, `full` at 1 | `NoPhantom` | Two changes 156 µs apart were swapped by their clocks, with a switch's removal between. A late finding showed a loop that never existed |
| 781009, `full` at 2 | `NoneMissed` | Two were 602 µs apart, with new intents between. The loop was reported, but not of the change that made it in true order |

A script with three switches and a clock error of 0.5 s gave the phantom, and also a black hole that stood with no alarm at all. Without the edit, both answers were right.

Since e90dfbe the script's phantom is gone, and its miss is called `unchecked`. **The other order still isn't judged**, and the check doesn't excuse `unchecked`, so it can
still fail `NoneMissed`. The eight later `full` runs on loopback are too few to say otherwise. If the edit adds a VRF, the suspicion of a loop that really stands is `withdrawn`, beside the `unchecked` line.

| read | judged |
|---|---|
| e75c120: the line that a waiver covers decides whether a dry run had it | As strict. The lines must still all have the waiver or all lack it, and only one granted at the dry run's own position is in doubt. It also drops the reverse false alarm, where the first line was expected on other grounds |

**Repeated on d6d6741**, which judges both orders across an edit, by a further checker. Every promise held in 72 loopback runs of 60 s on fresh seeds (60 `full`, 6 `plain`, 6 `gated`),
with 3,352 faults and 3,643,948 positions. The script's three cases now give what they do without the edit. Power loss wasn't repeated on that commit.

## After rewinds were narrowed and put off

A checker who had written none of it read d6856bf to 9bc9338, and ran release builds of 9bc9338 on eight 8-core virtual machines for 16 core-hours.
A larger cluster that failed to start was charged 33 more.

| what | runs | result |
|---|---|---|
| Loopback, 50 s, `--haste` 1 to 4: 53 `full`, 20 `plain`, 10 `gated` | 83, with 2,705,961 positions and 40,517 timed violations | Every promise held |
| Random timed traces, in four workloads, and in three new ones with edits or intents | 9,600 fresh seeds each | None failed |
| Simulations of the cluster | 1,700 | None failed |
| `bench larkspur --timed --scale 0.1 --seconds 20`: 12 with a verifier killed, and 6 each with one paused, the leader killed and a gateway killed | 30 | No phantom, miss or wrong answer. Reviews ended up to 26 s after the last answer |

The wave overloads those machines, so most late findings were overdue. One took 45 s with no outage at all, and 60 s in a further run with a paused verifier,
so these runs say nothing of what putting rewinds off costs. No shard split in that further run, and splits weren't looked for in the others.

The new traces' edits alter no finding: a spare switch is added, linked and removed, or the same intents are declared again. All three workloads fail
if a window ends at an edit. Edits that make or end a fault, and new VRFs, are still in no random trace.

**Reading found three misses that no run did.** Each has scripts that fail on 9bc9338.

| miss | cause | since |
|---|---|---|
| Reviews that were put off are lost if stamping ends first, as it does a rewind window after the last source has left | An unstamped step clears the history. And the backlog doesn't count close steps, so with only those left the reviewer goes idle | 9bc9338 |
| A black hole of 200 ms for rewritten packets gets no alarm, if the last rewrite goes before a late report is placed, or the first is itself reported late. A real cluster showed the former too | A step's reach is fixed by the rewrites at its position, not by those at its time | The former is older than these commits. The latter wasn't tried there |
| A fault that rests only on a switch that has caught up waits for another stale one, and is withdrawn as expired if that one keeps reporting. A real cluster gave the finding 4 s overdue | A rewind tries only a suspicion's first witness | Older than these commits |

## After suspicions got a lane of their own

The three misses above were fixed in aa98a3e. A further checker, who had written none of the product, read 9bc9338 to d20e28a.

**The promise check was not repeated on these commits.** Two clusters of virtual machines failed to start, for 67 core-hours, and the local machine was in use for timing.
So this pass has no promise runs, power losses, tampering, fresh random traces, simulations or benchmarks. The last promise runs are those on 9bc9338, and the last
power losses those on 3851c9e. All that ran was 12 plays of four scripts on a loopback cluster with five switches and `--rewind-s 4`, most with every verifier paused.

Reading found three misses. In each, a standing black hole's verdict was `unknown` and its suspicion was withdrawn, which the scripts showed.

| miss | cause | on d20e28a |
|---|---|---|
| A stale switch catches up in time, but during a look that ends after the rewind window | Expiry was decided when the look ended, not when it began | Fixed |
| An unsafe untimed change is placed just before stamps end, and an unstamped one follows before it is weighed | Only open cases held stamps, and the unstamped step cleared the shard's history | Fixed |
| The same, and before it is judged the leader is killed or a timed change comes | The fix spares such a step its weighing only if this leader placed it and nothing timed has followed | Missed. The next commit rules at once on any step that an unstamped one follows |

The random traces couldn't find the first two, since their shards always answered at once. Since d20e28a they can be away.

| read | judged |
|---|---|
| Two lanes, blockers, leads, and kinds that have been told | No phantom, panic or endless review found. A suspicion is in one pass at a time, and always gets a last look |
| Reviews across a split | Sound. Shards' ids are never used again, so a range that has no answer is always asked |
| In a busy log, other witnesses are first sought after 6 s | Later than the contract's second. The docs state it as a limit |
| Tests from b915a56 to d20e28a | None is looser. The timed service has to keep several rewinds, or it would drop one lane's. No random trace has the quick lane together with edits or a missing replica |

## After a forgotten step kept its alarm

A checker who had written none of the product read d597e84, and ran its release builds on loopback, sharing 20 cores.
**Power loss wasn't repeated** outside the simulation, since no virtual machines would start. The last real power losses are still those on 3851c9e.

| what | runs | result |
|---|---|---|
| 50 s, five at a time, `--haste` 1 to 4: 36 `full`, 7 `plain`, 7 `gated`. Seeds 88150000 to 88150409, the first ten of each hundred | 50, with 1,825 faults, 308 moves of shards, 1,894,960 positions and 23,551 timed violations | Every promise held |
| `tamper`, on the record of seed 88150000 | 34 lies | Each was caught |
| The 48 tests of time, the random ones with `HOPCHECK_SEEDS=88160000..88160500` | 500 seeds each | None failed |
| `hopcheck-sim cluster --seed 88170000`, and the seeds after it | 100 | None failed |
| The four scripts of the last section, with every verifier paused | 1 each | No miss. The two that failed on d20e28a now give `unsafe` |

| read | judged |
|---|---|
| A step that an unstamped one follows is ruled at once | Sound. The shards have forgotten it, so weighing could only withdraw it. An unweighed timed step holds stamps, and a new leader notes its inherited steps before it places any |
| The change to the tests | Stricter. The old trace and its assertion stay, and a new source and a new leader are added |

The timed service of the tests calls `note_timing` itself. So the real leader's call, in `route_inherited`, has no test aimed at it, and only the script that kills the leader showed it to work.

## For 0.5.0

A checker who had written none of the product extended the check to the new promises, and ran release builds.

| added | because nothing could fail |
|---|---|
| `Key`: two controllers share two leaves and give no `seq`. Submissions are dropped in mid-flight, sent through two gateways at once, and repeated much later | A retry that is recorded twice, or a wrong `seq` |
| `Blind`: a third island, where all traffic of `near` goes through `far` | Any `blind_spot` was accepted, and none was demanded. An answer must now be unknown, or its cut must have the missing report. That needs no clock, and holds however long the gate waits |
| `Base`, `Unchecked` and `Search` | A verdict with no base, a day-old report that passes as checked, and a search that misses a change |
| Incidents, `after` on timed changes, and `--log-nodes 5` | Faults were small and brief, and quorums were of three |

There are 45 lies, 11 of them new, and each was caught in a record of e39e366.

| commit | where | runs | positions | result |
|---|---|---|---|---|
| 3f8f2e9 to 5fe69b9 | Loopback, 30 to 70 s | 18 | 843,477 | **`Blind` failed in 5**, and the retry of a turned-down change in all |
| eeadf73 | Loopback, 70 s | 9 | 415,718 | **That retry failed in all**, and nothing else |
| d61598c | Loopback, 60 s | 8 | 496,401 | Every promise held |
| | Eleven machines, 150 and 170 s | 6 | 536,996 | **`Blind` failed in one**, and `Search` in two |
| b3ca321 | Eleven machines, 120 s | 3 | 192,324 | Every promise held |
| e39e366 | Loopback, 45 s | 3 | 104,301 | Every promise held |
| dc7e9f2 | Eleven machines, 75 and 90 s, by a second checker | 3 | 95,981 | Every promise held. That is too few runs to prove the fix of `Blind` |

From d61598c on, the check of retries is the narrower one below. Each row has three log nodes and five. The second has only `full`, the fifth lacks `plain`, and the others have every mix.
Three clusters shared ten servers, for 8 core-hours. They had power losses of single nodes, of all log nodes at once, and once of all ten; partitions, one of them one-way; leaders paused,
killed and stopped; paused verifiers and gateways; and slow disks with lost and reordered packets.

| seen | cause | what was done |
|---|---|---|
| `Blind`, seeds 5, 9, 12, 15 and 16: a dry run or a gated change passed through a silent switch, up to 580 positions before its missing report | The switch ceased to be stale when the report and a sign-off had come. The report could then still wait, as for a new leader's recall | Fixed in e4d20d2 |
| `Blind`, seed 103 on machines: the same, 23 ms into the term after a power loss. The report was placed 1.2 s later | By reading, and not shown by a script: a source leaves the roster once its changes have come, and the roster is logged ahead of the steps. So its leaving can be durable while its report isn't | Fixed in dc7e9f2, with a test that failed first: a new leader makes such a switch a source again |
| A keyed retry of a turned-down change got a later cut's verdict, or a refusal: 76 submissions in the first run | The first verdict is lost with the leader, and some that were `blind_spot` were judged anew with no failover. Nothing was recorded twice, or after being turned down | **The promise was narrowed**, in the manual and in the check. Such a retry must stay unrecorded, and its verdict must be exact on its own cut |
| `Search`, seeds 101 and 103: a search by result lacked the last changes before all nodes lost power | Their verdicts weren't stored within the two seconds that a search waits, so they had no result to match. The manual says so, but the reply doesn't | A search by result now starts again until they are stored. The check excuses a missing verdict only in other searches, whose lines say so |

## A review after 0.5.0

The whole suite ran on four cores that also held a build and other tests.

| change to a test or check | judged |
|---|---|
| `bench --timed` counts the reports that `seq` and `after` hold a needed change behind | Right: the service can't place that change sooner |
| It dated a late finding by the step before it | Looser, by the gap between two steps. It now takes the next step, or the finding's arrival on a watch if that is earlier |
| A keyed change's refusal was excused if anything ever undid it | Looser. The undoing must now have begun, and a new lie shows that |
| The first blind spell has an audit of its own | As strict. The lie about lists needed one by chance |
| The lie about an undone change needed, by chance, a retry that didn't race with its undoing | A run had none. Each keyed client now makes one. The check is the same |
| The gate's random test passes over typos, and an empty intents file needs a flag | They follow changes of behaviour, and demand the refusals |

| failure | cause | |
|---|---|---|
| A dry run of 50,000 lines had no answer in 170 s | Its shard had judged it 27 times. By reading: the file silences its gateway, so the client takes it to the other | The client now waits, by the file's size |
| `OnlyTime`: `faults` never answered | The tracker held its lock at low priority, and got 2.5% of a core | It runs at the usual priority. The cost to the wave's waits wasn't measured |
| A fault inside a waiver paged | A safe change opened it with 2,100 prefixes. Only 32 are listed, so no waiver for a prefix is known to cover it | **Open.** An audit must say what holds all of a fault's destinations |

## Reference

The details that the manual leaves out, as of 413c3f24.

### Traffic and faults

`run` starts a cluster of nine processes on loopback, or eleven with `--log-nodes 5`. Two dozen clients use its public API and record all that they send
and get, while faults are dealt from a shuffled deck. Then one fault is made and mended on the idle cluster, a loop and two black holes are left standing, every node is killed, and the **history** is read back from
the disks with `watch`. The record must agree with the history, and the history with the from-scratch checker. The
command counts what it checked, and exits with 1 if a promise is broken, naming lines of `record.jsonl`.

`run` then plays the [set scenes](promise-check.md#the-set-scenes) on a new cluster. `--only load` or `--only scenes` leaves the other part out.

`tamper` falsifies a sound record in one way at a time, and fails unless each lie is caught by its own check. The tests
run both, on one pass through the deck. If the record then lacks something that a lie needs, as on a starved machine, the load goes on until it
has it, for 20 minutes at most, and one more fault follows. A seed fixes the changes and the order of faults, but not their timing. The
clients send about 700 changes a second, and `--haste N` multiplies the untimed ones. The relays that cut links need
127.0.0.2 to be a loopback address, as on Linux.

Rewrites, intents and ungated changes each turn some shortcuts off. So `--mix plain` has no tunnels, leaks or intents, and
`--mix gated` has no tunnels or leaks and sends every change through the gate. `tamper` needs a record that isn't `gated`.

| | |
|---|---|
| Clients | In order, out of order, in floods of more than a gateway holds, with `after`, deadlines, malformed lines, resyncs and repeats; gated, racing and without waiting, atomic, dry runs; with no `seq`, under keys that are retried; timed, with `after`, skewed clocks, delays and stalls, or a day late; before the base; edits, intents, and waivers that last or are withdrawn; `watch`, `cut`, `history`, tables, audits, and open and cleared faults |
| Late copies | Answered calls are made again at either gateway, at once or much later: atomic steps that were recorded, or turned down under a key; edits, intents, waivers and vouches |
| Connections | Shared ones, and a session's own without HTTP/2; with acknowledgements and without; progress reports on the stream, and as datagrams that are held up, lost and overtaken |
| Incidents | A spine dies and returns. A bad ACL or default route is rolled out and back |
| Blind spots | One switch has a report refused, clashing or held, or falls silent. It may then be retired, or vouched for and no longer |
| Network | 23 switches, 4 VRFs, IPv4 and IPv6, groups, filters, a leak and VXLAN, in 3 to 7 shards |
| Faults | A node of each role killed, paused or cut off; one-way cuts; one link cut; SIGTERM to the leader; three at once; an empty disk; an old disk while the only other copy is down; all verifiers killed; all nodes killed; ranges split, and moved while a node fails |

### The set scenes

Random clients seldom meet a paused gateway's copy or a fault in the middle of an answer, and the Rust client makes up for an answer that is missing.
So each scene is a script of plain gRPC calls, in which every line has one right answer. They take about ten seconds.

| | |
|---|---|
| Late copies | Of loads, reports, gated changes, atomic steps, edits, `undo`, intents, waivers, vouches and webhooks. A paused gateway delivers them once the state has moved on, and again after every node has been killed |
| Edits | A switch and a VRF are removed and added again, among calls that name them |
| Large steps | A safe atomic step, an unsafe one and a dry run, of 13,000 lines each. The leader dies when the gateway has a part of the answers |
| Deadlines | They pass while the verifiers are paused, or while a line with no `seq` waits for its `after` |
| Lines with no `seq` | Behind one that is turned down, `after` their own switch, and racing with `undo` |

The scenes have no timed changes, no TLS and only one client at a time for each switch, but for `undo`. `remote` leaves them out.

### When each check fails

| check | it fails when |
|---|---|
| `Durable` | The history lacks it at the position that a client was given |
| `Counts` | A change, dry run or gate answer has an earlier position than one that any client already knew |
| `NothingElse` | The history has a line that nobody sent, a malformed one or a dry run's |
| `Exact` | A result, kind, intent or `expected` differs in any answer to anyone. A waiver counts from its grant until its withdrawal |
| `Witness` | Walking it again gives another path, or no new finding |
| `SwitchOrder` | The history has a gap that no resync made |
| `After` | It stands before one that it names |
| `ClientOrder` | One goes back, repeats aside |
| `Repeat` | Two answers for one change differ, or it has two positions |
| `Refusal` | One is accepted, or a refusal has no such ground |
| `Unrecorded` | The history has a line that was answered `refused` |
| `Unknown` | `deadline` comes without one, or `stale` or `clock` for a safe change or one that nothing timed bears on |
| `Gate` | An unsafe one is recorded, a safe one is turned down, or a turned-down attempt is in the history |
| `Atomic` | The history has a part of it |
| `Key` | It has another `seq` or two positions, a recorded one's retry gets another verdict, an undone one's passes, or a turned-down one's is recorded |
| `Retry` | It gets a later cut's, or a refusal |
| `Base` | A change, dry run or audit is answered then |
| `Blind` | A gated change or dry run through it is judged on a cut that lacks the missing report, or an audit or `faults` doesn't name the switch |
| `Unchecked` | Any copy of a verdict says otherwise |
| `Watch` | A watch differs from the history |
| `Cut` | `cut` differs from the history |
| `Tables` | They differ |
| `Search` | Its pages differ from what `watch` and the gate's answers show |
| `Audit` | No cut of its time has its witnesses, just its kinds, and a line for each switch that is on a loop or loses packets |
| `Faults` | As for `Audit`, or `opened` names a change that isn't at its position, or after which no fault of that kind stood |
| `Lives` | The fault is absent on both sides of such a step, or there on both. Or it is absent after an unsure opening. Or the idle cluster's fault lacks its exact dates |
| `NoPhantom` | No true state has its finding, or a late finding is false on its `seqs` |
| `NoneMissed` | No alarm of its kind blames its change |
| `Suspicion` | `watch` has neither |
| `OnlyTime` | Something still waits two minutes after the last fault, a call fails outside an outage, or a node stops by itself |
| `OneAnswer` | In a scene, a line has none, or two |
| `DueAnswer` | It isn't the one in the scene's script |
| `LateCopy` | It gets another, or in a scene the position, network, tables, intents, waivers, vouches, blind spots or webhooks differ after it |
| `Turn` | A later one stands before an earlier one |
| `Undo` | The tables aren't those from before the change |
