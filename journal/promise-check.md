# The promise check

A model that wrote none of the cluster wrote this check. The simulation already runs the real nodes under faults, but it was
written with them, has no sockets, disks or real client, and shares their assumptions. The question here was what a
user sees. `docs/promises.md` lists the checks. All runs are debug builds, and those on loopback shared a 32-core
machine whose load average was 20 to 100.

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

The truth checker also counts a violation as reported when a change within twice the clock error has an alarm of the
same kind for a header that it touches. It doesn't ask that the finding be the same. Without that allowance the counts
were 0 of 1,068 and 7 of 10,439. Those seven weren't looked into: each may be the same fault under another witness, or
the gap above.

## What it doesn't reach

- About 500 changes a second on 700 rules. Overload, back-pressure, checkpoints of large tables, retention, and the
  engine's shortcuts for large families are left to other tests.
- Waivers are granted, but never expire or are withdrawn. Reports are never older than the rewind window.
- `blind_spot` is accepted whenever the gate says it, and nothing here shows that the gate should have said it.
- An audit's witnesses and kinds are checked, but not that every root cause has a line.
- Waits aren't checked, beyond two minutes.
