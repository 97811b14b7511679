# Held changes under overload

## The problem

A held change left its call's window, because what it waits for may come later in the same call. So nothing slowed its sender, and the leader
refused changes once two million were held. A refusal leaves a gap, everything behind the gap is held, and the hold never empties.

Copies made it worse. A client that moves to another gateway sends its unanswered changes again. Each copy counted toward the limit, stayed
after its sender had gone, and could be refused while the original was held and later recorded.

## The options

Bounded memory and "never wait for a change that can't get in" conflict: any number of held lines can stand before the awaited one in a stream.
Somebody has to keep them, and only the sender has no bound to respect. None but the last of these was built.

| option | why not |
|---|---|
| The leader stops reading | The awaited change is on the same links |
| The leader hands held changes back to the gateway | The gateway has them already, so the bound only moves |
| The gateway spills to disk | It has no disk, and the sender is never slowed |
| Answer the excess `unknown` (`held`) | A client that doesn't send those again is left with a gap, by mere overload. One that does can see a switch's verdicts out of order |
| **Stop reading calls that have held lines, and end those that stay stuck** | Chosen |

If each sender sends a change after those that it waits for, the call with the earliest missing change has nothing held, and is read. For any other
sender, an ended call is a failure that it must ride out anyway. The Rust client sorts what it sends again by `seq` and `after`, and reads
further into its input each time. The price is a wait of 5 to 10 s for each 500,000 lines that are out of order.

Changes whose senders have gone can't be slowed, so they are dropped for room, from the switch with the most. None was acknowledged, and its switch stays blind.

Three costs grew with the number held, and were cut: a barrier and `status` each read all of them, and one change could have a million placed in one round.

## Ways for a refusal to be false

| way | mend |
|---|---|
| A copy is refused for room | No such refusal |
| A paused gateway delivers a copy after the ground has passed: a base is loaded, a switch or VRF is added, or a failover loses the held change that made a cycle or had the `seq` | The client numbers its sending, and the leader logs the number before it refuses |
| An atomic step is refused for a `seq` whose step a failover loses | It is turned down, which is logged |
| A recorded change is sent again after its switch or VRF is removed | The gateway reads it with the removed names, and the leader looks for a repeat first |
| The same after its credential is revoked | The call fails, and nothing is refused |

The gate's `attempt` couldn't serve as the number. A key stays the same when a user sends a change again on purpose, which has to pass.

Still open: a repeat that is older than the retention is refused, and so is the retry of a change with no `seq` whose switch has been removed.

## Measurements

A whole cluster and its clients on three cores of a busy machine, with default limits, one run each.

| | 0.5.0 | now |
|---|---|---|
| 100,000 held changes sent 20 times, then another switch's early change | refused | recorded |
| The same 100,000 once more | refused, and then recorded | held, and then recorded |
| One switch's 1,200,000 changes in reverse | 1,199,999 refused | all recorded in 30 s |
| 600 switches, each change `after` another's, 45,000 a second for 60 s with the verifiers frozen, then 2,000 a second | 2,619,089 of 2,840,000 refused, and no progress | all 3,120,000 of a longer trace recorded, 227 s after the thaw |
| 2,000 a second of those, with two log nodes frozen for 40 s | not run | all recorded, and a p99 of 30 ms from 7 s after the thaw |
| `bench larkspur --scale 0.01 --rate 6000 --after 0.5 --trouble overload` | not run | none wrong, and back in 4 s |

In the fourth, the leader peaked at 1.0 GiB and each gateway at 0.7 GiB.

## What is still slow

That backlog drained at 13,000 changes a second, and the trace had ended before it was gone. The first guess was that stuck calls were being ended over and over, but none was.
The leader's thread was full, and the top of its profile was the search for cycles. Each call is read some hundreds of lines at a time, which is the
worst order for keeping ranks. A limit of 64,000 was no quicker, since 600 calls overshoot it by a request and a window each.

Two things to try: forward only a few lines of a call that has some held, or put the search off in a crowd and make one linear pass now and then.

## A resync that passed too much

The promise check once had a client get `seq` 68, a resync, and 69 before 65 to 67, though all were recorded in order. A resend lets a resync pass its switch's
held lines, and nothing tells a client that a line has been released. So the client now keeps each switch's last answered `seq`, and a hold counts only
while the line still lacks something. The cause was read from the record, and a unit test shows it. A gap that another client filled still looks open.

## Reference

The details that the manual leaves out, as of 413c3f24.

### A gateway's limits

| what | limit | past it |
|---|---|---|
| One line | see [formats](../docs/formats.md#malformed-input) | the line is refused |
| One gRPC message to a gateway | 80 MiB, and 1,000,000 entries in all its lists | the call fails. Its reports make their switches [blind](../docs/blind-spots.md) |
| One gRPC message of lines, verdicts or tables from a gateway | 4 MiB, which a stock client accepts | it has `continues` set, and the next message has the rest |
| One of verdicts | about 128 KiB, and one verdict more | the next has the rest. In `Watch`, each has its own `resume`, also inside a step |
| An answer of `Inverse` | 4 MiB | the call fails. `InverseInPieces` takes any size |
| An HTTP body, a dry run or an atomic step | 256 MiB, 1,000,000 lines, 6,000,000 JSON objects. At those limits it takes a gateway and the leader 1 to 2 GB each | the call fails. Its reports make their switches [blind](../docs/blind-spots.md). It is read until a GiB has had no new one |
| A waiver, a vouch, a trace, a search or the alerts' settings | 4 MiB | the call fails |
| Changes of one call that are unanswered or unread, held ones apart | 16,384, or 32 MiB | the call isn't read |
| The same for all the calls of a gateway's thread | 65,536, or 64 MiB | each call may have 4 |
| Held changes of a gateway's thread | 500,000, or 244 MiB | [their senders are slowed](../docs/api.md#held-changes) |
| Held changes of the cluster, not counting copies | 2,000,000, or 10,000,000 operations, or 200,000 gated ones | the same |
| Verdicts unread, for all the calls of a gateway's thread | 262,144 | each call may have 256 changes |
| Data sent ahead of the gateway's reading | 1 MiB a call, 64 MiB a connection | the sender waits |
| The same for a whole gateway, beyond 16 KiB a connection | 128 MiB | connections with more than that aren't read |
| Messages and files that a gateway has in hand, unpacked, beyond 64 KiB each. Past 1,024 lines, each counts for 256 bytes more | 512 MiB | a larger one fails with `UNAVAILABLE` or 503, and clients try again |
| Connections to a gateway | its hard limit on open files, less up to 1,024 | they wait to be accepted |
| The wait for a new connection's first byte | 30 s | it is closed |
| A question with no gateway or no leader | 10 s for the command, 5 s over HTTP | it fails |

No change is dropped under load while its sender waits for it. Calls take turns towards the leader, so a flood or a slow reader holds up its own call
most. A gateway has a thread for each four cores, up to four, unless `threads` in the cluster file says otherwise. A
gRPC connection takes about 45 KB. Under overload a gateway needs the limits above, and room for the one request
that each call may always have, which from the Rust client is about 16 KiB. The rest waits in the sockets and the clients.

### Held changes

No change is refused because too much is held. Past either limit above, which scale with [`held_changes`](../docs/configuration.md#the-cluster), a gateway
stops reading each call that has 4 held changes or 4 KiB of them. Other calls are read, with up to 256 changes unanswered. So if every sender
sends a change only after those that it waits for, the awaited change always gets in.

- If a call goes unread and none of its held changes is released for 5 to 10 s, the gateway ends it, and all others that are as stuck, with `UNAVAILABLE` or 503.
  Send the unanswered changes again, the awaited ones first. A call that itself holds half a gateway thread's limit would only end the same way again, so it gets `FAILED_PRECONDITION` or 409, the first change that it waits for, and over gRPC the trailer `hopcheck-reorder`. The Rust client sorts its changes, and reads further ahead in its input each time.
- A call that has set `give_up_held` isn't ended: from then on its held changes get `unknown` (`held`), and it is read on. So do its later changes
  with no `seq`, of a switch that has had one given up. The Rust client sets that
  once it has its whole input in order, if a line was refused or not recorded.
- An HTTP request is read to its end instead, the first time, since the gateway has its whole body.
- A held report whose sender has gone stays held, as one copy, and is recorded in its turn. It isn't acknowledged: a failover loses it, and so may the
  cluster's limit, starting with the last of the switch that has most. Its switch is a [blind spot](../docs/blind-spots.md) until it is sent again.
- A backlog with an `after` in every change drains slowly, since each held change is searched for cycles: 13,000 a second with a million held, on a cluster that shared three cores.
