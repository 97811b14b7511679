# Four outages of the log

A check on real machines lost nothing in 8 million changes, but found four ways to stop or stall the cluster. Each was first
written as a drill of the simulation (`hopcheck-sim cluster --drill`), which plays one outage under load and checks every answer.
The figures are the longest wait of any change, over 12 seeds unless a row says otherwise, in simulated time.

| outage | before | after |
|---|---|---|
| The leader is gone, and its successor restarts | No end, with three log nodes | 135-230 ms, with five |
| All lose power, one stays off, and another has an old disk | No end, with three | 1,865-2,015 ms, with five |
| No gateway can reach the leader | No end | 335-490 ms |
| No verifier can | No end | 315-490 ms |
| The leader is cut off (48 seeds) | 100-235 ms, but 2,135-2,205 in three | 75-240 ms |
| The leader is lost, with three sites 30 ms apart | 860-995 ms | 365-405 ms |

The two "with three" are the old rule's, and weren't run again. The 2 s of the second row is how long a link is kept whose
other end has lost power. A machine takes longer than that to boot.

With real processes behind relays (the ignored test `longest_waits`, 12 cuts each, on a busy 32-core machine):

| the leader is | longest wait |
|---|---|
| Cut off | 135-162 ms |
| Cut from the gateways | 374-444 ms |
| Cut off, with sites 30 ms apart | 309-412 ms. In another run, 360-421 ms eight times, and 978-1,843 ms four times in a row |

That other run had a load of 36 to 38, and kept no logs. A node [waits longer](election-timers.md) while its own timers are late, which
would explain it, but that wasn't shown.

On four machines in three sites 30 ms apart, with TLS, three log nodes, 381 switches and 2,000 changes a second, the leader was
paused seven times. The longest waits were 454-553 ms, and the median wait 105 ms. An earlier try there showed 3.3-3.6 s, the whole
pause, with three log nodes and with five. Its script took every former leader for the leader, by a log line that they seldom write, and so
most likely paused a majority. Five weren't tried there again.

## A restart with one gone

[A restarted node](old-disk.md) can't trust its disk, so it must hear another member of every majority that it was in.

| option | a restart | a power cut | why not |
|---|---|---|---|
| A mark in shared memory | Yes | No | Gone at each boot |
| Vote a silent node out, so that the two left are the whole log | Yes | No | If the node that was voted out returns just as another fails, the log stops, where it goes on today |
| Acknowledge only on all three, until the log has dropped one | Yes | Unsafe | An old disk forgets that one was dropped |
| **Five log nodes** | Yes | Yes | Two more machines |

The first three were rejected on paper. With three nodes the power cut has no answer: two that return can't tell it from the case
in which one of them has an old disk, and the third the only copy.

The rule was already written for any number, but for founding: four empty disks would have begun a new log while the fifth,
with the only copy, was down. That now waits for all. What five cost, in `bench larkspur --scale 0.05 --seconds 15` on three seeds, in turn,
on one busy machine with one disk:

| | three | five |
|---|---|---|
| The leader's cores | 2.23, 2.23, 1.99 | 2.31, 2.32, 2.26 |
| Each follower's cores | 0.38-0.55 | 0.48-0.55 |
| Each follower's memory | 263-283 MiB | 231-269 MiB |
| Median wait | 2.89, 2.78, 5.95 ms | 2.87, 2.68, 3.28 ms |
| p99 | 16.1, 9.9, 56.2 ms | 21.4, 6.8, 9.3 ms |

So they cost two more followers and a tenth of a core on the leader. The waits differ less than the machine's noise does. `up` keeps
three, since its nodes share one machine and one disk.

## A leader that is out of reach

Raft only asks whether peers hear the leader.

| option | why not |
|---|---|
| Resign when no gateway is connected | With every gateway stopped, leadership would circle for ever. And a link that is cut stays connected |
| Followers relay for the gateways | A second data path, used only in outages |
| Judge by silence on the data links | An idle gateway says nothing, and a full leader stops reading |
| **Every log node pings every gateway and verifier, on a link of its own** | Chosen |

Each node reports to its peers whether it hears both roles. A leader that doesn't hands over to one that does, once a report
that came an election timeout later still says so. So nothing moves when all gateways stop or start. On two cores, with six spinning
processes and waits of 4 s, there was no handover in 400,000 changes.

## The stall after a cut

The guess was right. A replica that the last steps hadn't touched is behind when a new leader starts. It asks a follower first, and
half the shards picked the old leader, and waited 2 s for it. Both replicas of a shard pick the same one. With 12 shards that hit 4 of 24
seeds, and now none: the same pings tell a verifier which log node is silent, and it gives up on that one at once. Silence is measured
against the other log nodes, so a verifier's own stall is none. A build that is under way still waits 2 s, since starting it
again for a node that is only busy would cost more.

## Between sites

openraft asks for a new client for each pre-vote, vote, replication and heartbeat stream, and each opened a link: TCP, TLS and a
greeting, three round trips. That put nine more before the first commit. Log nodes now keep four spare links to each peer. The election
timeout is unchanged.
